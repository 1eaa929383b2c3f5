# A node accepted one device under two mount points, and could not start again

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model that followed the documents as an operator.

**How it showed.** At the next start each such node exited with "belong to different stores", and deleted files of its store.

**Cause.** The configuration compared paths, and one process can take a POSIX lock twice.

**Fix.** The start compares devices and inodes before it opens the log or the store.

**Tests.** `test_directory_with_two_paths_is_refused`.

**Cost.** None.
