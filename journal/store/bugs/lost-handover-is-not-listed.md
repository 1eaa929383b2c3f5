# `accept-loss` did not list a disk whose handed-over entries were lost

Date: 2027-01-09. Commit: 1f59eef. Status: fixed.

**Found** among the open problems of the handover, by a model listing the known bugs.

**Symptom.** Three log nodes lost entries that a live stream had just handed over. The disk could not be opened, and `cluster accept-loss` listed nothing until that stream's node restarted.

**Cause.** The command examined only fenced streams.

**Fix.** For a live stream with a lost segment, it asks the holders for the handed-over batches, without sealing. Accepting shortens that range in the disk's record
and sets `loss_epoch`, after it has fenced the disk's owner, if there is one.

**Rejected.** Fencing the live stream. Merely listing would stop its other disks, and ending it before the gap would drop their later writes, which are intact.

**Test.** `ListsADiskWhoseHandedOverEntriesAreLostWhileTheirStreamLives`.

**Cost.** No format changed. Listing makes a few more requests per disk that is being moved.
