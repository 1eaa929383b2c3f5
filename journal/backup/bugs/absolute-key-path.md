# `init --key-file` recorded an absolute path

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model following the documents as an operator.

**How it showed.** The two files did not work in another directory.

**Cause.** The path was always made absolute.

**Fix.** A key within the file's directory gets a relative path.

**Test.** `test_backdated_versions_hide_nothing_and_both_files_can_move`.

**Cost.** None.
