# The recovery page's `e2fsck` failed on a partition

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model that followed the documents as an operator. It exited with 12 on every state of a running guest.

**Cause.** After replaying a journal, e2fsck reopens the file without `?offset=`. The test's file system had never been mounted.

**Fix.** The page copies the partition out first.

**Test.** The page's test now has a block that is only in the journal.

**Cost.** A second sparse copy.
