# An import through a symbolic link resolves references beside the link

Date: 2027-01-10. Commit: 8f637b3. Status: fixed.

**Found** by a model testing [the rule for data files](import-takes-data-file-beside-a-link.md). An overlay that was named through a link got the backing file beside the link, with exit code 0. That rule also refuses an image and a data file that are both links.

**Cause.** QEMU resolves a relative reference against the name that it was given, so a VM that is started on the link sees the same bytes. The data file is expected only beside the target.

**Fix.** None was built, since either directory is the right one for some users. What is left to try is to refuse if both have different files of that name, and to accept if only one has.

**Test.** `test_linked_image_does_not_take_the_backing_file_beside_its_link` and `test_image_and_data_file_that_are_both_links_are_imported`, expected to fail.

**Cost.** None.

## The fix

A reference is refused if the link's target has a file of that name and QEMU would open another. That covers backing files at any depth and a VMDK's extents.
A relative data file may now lie beside the link, if the target's directory has none.

Refusing every relative reference of a linked image is shorter. It was rejected because it refuses two layouts that have only one candidate:
a `latest.qcow2` beside its target, and a content-addressed cache in which every file is a link.

Both tests above pass now, and so does `test_linked_descriptor_does_not_take_the_extent_beside_its_link`.
