# Fragments that a lost node brings back are not collected (open)

**Found by** a model reviewing the store's fixes.

**Symptom.** One of eight nodes was down for longer than `lost_after` while collection compacted stripes. After its return, 6 MiB of live data took 20 to 27 MB instead of 11 MB. Nothing is lost.

**Cause.** The return changes the groups, so no member is synchronized, and each records the dropped stripe as unrecoverable. Collection [keeps such a stripe](bug-locators-dropped-beside-empty-nodes.md) while it has live blocks, and by reading copies them in each cycle.

**Not fixed.** Nothing durable distinguishes a dropped stripe from one whose other holders run on empty directories. These tests were rejected by reading, since each can lose blocks in the second case:

- The blocks have other copies: the first cycle makes those on the empty directories.
- At most `parity_count` fragments are left: that is so with 3+2 and three empty nodes, and the locators go with the fragments.
- No inventory records a loss: a node records one only for the partitions that it holds, and the record goes with them.

A fix needs a durable time of each node's last loss, to compare with the stripe's, or a record of the stripes that were dropped while a node was lost.

**Test.** `StripeTest.ReturnedFragmentOfADroppedStripeIsCollected`, which is expected to fail.
