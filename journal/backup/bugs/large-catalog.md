# A catalog of over 40 MiB stopped the backup

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** With 3,500 disks that had the permitted labels, every round failed with the limit of a frame.

**Cause.** One response had all heads.

**Fix.** The listing has pages of 8 MiB at one revision.

**Test.** `ListsTheHeadsInPagesOfOneRevision`.

**Cost.** None.
