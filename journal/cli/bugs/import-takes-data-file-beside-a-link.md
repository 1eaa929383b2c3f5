# An import through a symbolic link took another image's data file

Date: 2027-01-09. Commit: 5611ba6. Status: fixed.

**Found** by a model testing the [check of relative data files](import-takes-other-data-file.md). A link led to a qcow2 in another directory, and both directories had a `disk.data`. The import published the one beside the link.

**Cause.** The check used the link's directory.

**Fix.** It uses the target's, and the refusal names that directory.

**Test.** `test_linked_image_does_not_take_the_data_file_beside_its_link`.

**Cost.** If the data file really lies beside the link, the image must record its absolute path.
