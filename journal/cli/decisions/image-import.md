# Importing images as people download them

Date: 2027-01-08. Commit: 1354702. Status: current.

`image import` trusted `qemu-img info` for the format and `qemu-img check` for completeness. An image could name a host file
or an NBD export, which was then copied into it; `disk.raw.gz` became a raw disk; a truncated VDI ended in zeros.

## Truncation

A 5 MiB disk was converted by QEMU 7.2, and cut by 1, 300, 512, 4,096 and 70,000 bytes, by half, and to 4,096 bytes. The table
counts the cuts, of seven, that `qemu-img check` passed or could not check, and that then read wrongly without an error.

| format | wrong | of those, shown by `qemu-img map` |
|---|---|---|
| qcow2; compressed | 4; 3 | 4; 0 |
| qcow; compressed | 7; 4 | 6; 0 |
| VDI, dynamic or static | 7 | 7 |
| VMDK; stream-optimized | 4; 0 | 4 |
| Parallels; QED | 5; 2 | 5; 2 |
| VHD, VHDX | 0 | |

The wrong guess was that formats with a check are safe: it tolerates a partial last cluster. The import now compares the
file's size with the end of the mapped data. That leaves qcow's compressed clusters, which have no checksum and inflate from
zeros, so it also reads their tables. A qcow2 whose last compressed cluster is not padded to a sector is refused with them;
`qemu-img convert` pads it. A raw disk is compared with its GPT, MBR or ext4 superblock. DMG and cloop have no test, because `qemu-img`
cannot create them.

Serving the file to QEMU through a layer that fails reads past the end would need no knowledge of formats. It was not built,
because QEMU rounds the reads of compressed clusters and grains up, past the end of intact files.

## References and formats

`qemu-img info` opens a VMDK's extents, so it cannot be what decides whether to follow them. Varve has its own table of
signatures and extensions, recognizes descriptors itself, and passes `backing=null`. A test names a listening socket in each
kind of reference, and sees no connection.

Requiring `--format` for everything but raw would be simplest, but Ubuntu's cloud images are qcow2 files named `.img`. Such a
name is accepted if the image's tables account for the whole file. A raw export with a guest's header is longer than that. A
guest that fills its disk with a valid image still passes, and can then choose only the contents and size of its own import.

Two more wrong answers came from QEMU's VHD driver: it cuts the files of most creators to whole cylinders, and ignores the
parent of a differencing disk.

## Containers

They are unpacked by `gzip`, `xz`, `zstd`, `bzip2`, `tar` and `unzip` into an unlinked sparse file, since QEMU needs to seek.
libarchive would be one call, but it loads libxml2 and ICU at the start of every command.
