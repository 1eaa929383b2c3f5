# A missing table of heads that no disk needed suspended collection

Date: 2027-01-09. Commit: e47577c. Status: fixed.

**Found by** a model that investigated a flaky test of three empty store directories.

**How it showed.** After three losses, collection and the check of references were suspended with "cannot read the heads of ''". The health was `degraded`, but named no disk, so there was none to purge.

**Cause.** A cycle loaded the table of every stream, also of one that had released all its disks.

**Fix.** It loads only the tables that some disk's record refers to. The others are still marked, since their streams may acquire a disk.

**Test.** `TableOfAStreamWithoutDisksDoesNotSuspendCollection` in `tests/disk`.

**Cost.** None. By reading, the check still finds the table missing, so its partition stays suspect and the health `degraded` until that stream folds again or ends.
