# An import published the text of a zip's symbolic link

Date: 2027-01-09. Commit: 7a419d8. Status: fixed.

**Found** by a model testing the operator's tools: an image of 14 bytes, with exit code 0.

**Cause.** `unzip -p` prints a link's target as its contents.

**Fix.** A member that is a link is refused.

**Test.** `test_zip_whose_disk_is_a_symbolic_link_is_refused`.

**Cost.** None.
