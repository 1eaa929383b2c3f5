# Two raw files that an import cannot recognize

**Found** by the model that wrote the import. A truncated raw disk without a partition table or ext4 superblock is imported as a smaller disk. A raw disk named `.img`
that its guest has filled with a valid image is imported as that image. DMG and cloop had no test.

**Cause.** Neither file differs, in name or bytes, from a correct input that needs the other answer: a smaller disk, and a cloud image such as Ubuntu's.

**Fix.** None exists for the first. The second can be closed only by requiring `--format` for every cloud image named `.img`, which breaks documented commands to protect a guest
from itself; an export named `.raw`, as the documents name it, is never converted. Both stay open. DMG and cloop now have a test, with files that it encodes itself.

**Test.** Expected to fail: `test_truncated_raw_disk_without_metadata_is_refused` and `test_raw_disk_named_img_that_is_filled_with_an_image_is_not_converted`.
DMG and cloop: `test_read_only_format_is_exact_and_refused_if_truncated`.

**Cost.** None.
