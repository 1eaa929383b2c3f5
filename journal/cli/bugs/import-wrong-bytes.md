# `image import` published wrong bytes for eight kinds of input

Date: 2027-01-09. Commit: 75d885d. Status: fixed.

**Found** by a model testing commands as operators run them, with files that it generated. Each import exited with 0.

**Cause.** The import trusted programs that skip input without an error.

| input | what happened | now |
|---|---|---|
| a differencing VMDK that names its parent only by UUID or content id | QEMU reads the parent's data as zeros | the descriptor is parsed, and the file refused |
| a `ZERO` or an `RDONLY` extent | QEMU skips the line, so later data shifts | refused if the extents are larger than what QEMU reads |
| a truncated disk with a GPT of 4,096-byte sectors | only offset 512 was examined | each sector size is |
| a truncated raw backing file | its declared format skipped the check | it is checked like a raw image |
| a bzip2 file with a damaged header of a later stream | bzip2 warns, and exits with 0 | any warning of a decompressor is a failure |
| an archive with a disk of an unknown extension and a small ISO | the ISO was imported | refused unless the chosen member is the largest |
| a file that is truncated during the import | it was validated only before | size and modification time of every file are compared afterwards |

**Fix.** See the table. None of these files can be read exactly with QEMU, so each is refused with its cause.

**Test.** In `test_image_import.py`: `test_differencing_vmdk_without_a_parent_file_is_refused`, `test_vmdk_with_an_extent_that_qemu_skips_is_refused`,
`test_raw_disk_must_be_as_long_as_its_metadata_says`, `test_truncated_raw_backing_file_is_refused`, `test_bzip2_with_a_damaged_stream_header_is_refused`,
`test_archive_whose_largest_member_is_not_named_as_a_disk_is_refused` and `test_file_that_changes_after_its_validation_is_refused`.

**Cost.** An archive is listed once more. A file that is only touched during its import is refused, as is an archive with a larger file beside its disk.
