# An import through a symbolic link resolves references beside the link

Date: 2027-01-10. Commit: 8f637b3. Status: open.

**Found** by a model testing [the rule for data files](import-takes-data-file-beside-a-link.md). An overlay that was named through a link got the backing file beside the link, with exit code 0. That rule also refuses an image and a data file that are both links.

**Cause.** QEMU resolves a relative reference against the name that it was given, so a VM that is started on the link sees the same bytes. The data file is expected only beside the target.

**Fix.** None was built, since either directory is the right one for some users. What is left to try is to refuse if both have different files of that name, and to accept if only one has.

**Test.** `test_linked_image_does_not_take_the_backing_file_beside_its_link` and `test_image_and_data_file_that_are_both_links_are_imported`, expected to fail.

**Cost.** None.
