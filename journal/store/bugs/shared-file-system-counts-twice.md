# A file system with two data directories counted twice

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing as a new operator. Two directories on 2,000 MiB gave a capacity of 4,000 MiB.

**Cause.** The store summed `statvfs` over its directories.

**Fix.** It counts each device number once, charges a write to all directories of that file system, and logs a warning at the start.

**Test.** `test_file_system_with_two_directories_counts_once`.

**Cost.** None.
