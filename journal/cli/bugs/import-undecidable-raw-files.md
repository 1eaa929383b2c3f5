# Two raw files that an import cannot recognize

Date: 2027-01-09. Commit: 75d885d. Status: limit.

**Found** by the model that wrote the import. A truncated raw disk without a partition table or ext4 superblock is imported as a smaller disk. A raw disk named `.img`
that its guest has filled with a valid image is imported as that image. DMG and cloop had no test.

**Cause.** Neither file differs, in name or bytes, from a correct input that needs the other answer: a smaller disk, and a cloud image such as Ubuntu's.

**Fix.** None exists for the first, which stays open. The second is refused: contents alone now select only raw. A file or block device with an image's signature needs an extension or
`--format` that confirms it, also inside an archive, and a backing file needs its format in the overlay. Comparing the file's size with the image's, as before, does not tell them apart.
DMG and cloop now have a test, with files that it encodes itself.

**Test.** `test_raw_disk_named_img_that_is_filled_with_an_image_is_not_converted`, which expected an import as raw and now expects the refusal and both exact imports, and `test_backing_file_of_unstated_format_is_not_converted`.
Expected to fail: `test_truncated_raw_disk_without_metadata_is_refused`. DMG and cloop: `test_read_only_format_is_exact_and_refused_if_truncated`.

**Cost.** A cloud image named `.img` needs `--format qcow2`.

## The truncated raw disk

The file cannot show that it is incomplete, but its publisher can. `--size` states the size of the disk, and `--sha256` the digest of the named file.

The digest is of the file and not of the disk's bytes, because that is what a `SHA256SUMS` lists, also for a compressed or qcow2 image. It is computed through the descriptor that the import then reads,
so the check for modification covers it. It costs one more pass over the file, before anything is uploaded. Without either option, the file's length is the disk's size.

`test_truncated_raw_disk_without_metadata_is_refused` now passes these options.
