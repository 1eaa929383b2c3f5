# After a restart, the saved timestamp covered unsaved writes

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** The metric jumped to the time of the newest manifest, although one disk's upload was unfinished.

**Cause.** That time stood in for each disk's saved time.

**Fix.** Each header records the saved time. A disk without a point starts at its creation.

**Test.** `TheSavedTimeCoversNoUnsavedWriteAfterARestart`.

**Cost.** The metric falls while the first point of an old disk is uploaded.
