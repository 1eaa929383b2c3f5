# `node remove` gave up last copies once another loss had been repaired

Date: 2027-01-09. Commit: 88f2125. Status: fixed.

**Found** by a model reviewing the removal guard. Three store nodes were lost, and two of them removed. After other nodes had got empty devices, the third was removed without `--force`, although only its device had some blocks.

**Cause.** The guard relies on the partition's `lost_copy_count`. The repair after three losses ends without the data, so the next loss restarted the count at one.

**Fix.** A count of three or more keeps growing while a node that has left the table, and is not removed, has the partition in its inventory.

**Test.** `LostNodeHoldsLastCopiesAfterALaterLoss`.

**Cost.** Until the lost nodes return or are removed, the guard also refuses the holders of such a partition during each of its repairs. A controller of an older release still restarts the count.
