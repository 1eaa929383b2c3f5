# `restore-many` restored another disk's state

Date: 2027-01-09. Commit: 83a367a. Status: fixed.

**Found** by two models, testing history and testing commands as operators run them. With `web` deleted, the list `web=web@2`, ..., `web-0=web@0` exited with 0, and `web-0` had state 2.

**Cause.** The check fixed each line's sequence but kept its bare name, which the restore resolved again, now to the disk that the first line had created.

**Fix.** A command resolves each name once. A disk's description carries `NAME:ID`, which `restore-many`, `export` and `timeline` use for their later steps, as do a diff, the retry of a creation and a drain's moves.
A node sends it only from cluster version 2, since 0.1.0 refuses that form. Without it, `restore-many` refuses a list that creates one of its sources' names.

**Test.** `test_restore_many_reads_the_deleted_disk_whose_name_an_earlier_line_takes`.

**Cost.** One more query for each line that creates a disk, and for each timeline. One optional field.
