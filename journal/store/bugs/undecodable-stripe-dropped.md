# Collection dropped the last fragments of a lost stripe

Date: 2027-01-09. Commit: 4a098f9. Status: fixed.

**Found by** a model fixing [the dropped locators](locators-dropped-beside-empty-nodes.md), from reading.

**Symptom.** In the simulator, three holders of a 3+2 stripe lacked their fragments for some cycles, and then one got its own back. With the other two that would have decoded the stripe, but collection had dropped them.

**Cause.** An undecodable stripe was kept only if its remaining data fragments listed a live block, and its group was not being narrowed. They cannot tell what the absent fragments hold.
A stripe whose holders had all been empty also counted as unfinished when its first fragment returned, since the other members knew of no loss.

**Fix.** Such a stripe is dropped only by a cycle that has found a readable record of every live block of the cluster, and only if no node has published a loss or restart between that cycle's start and the stripe's listing.
A partition is proved by a node that has all its marked objects and has checked all its locators, or else by a check of its references in the next cycle.
An unfinished stripe needs that proof only if the table has recorded the loss of all three copies of a partition since its group changed, or [as many nodes as it has members have ever lost data](stripes-dropped-with-failure-domains.md).

**Test.** `ParityOfALostStripeIsKept`, `LostStripeIsKeptWhileItsGroupIsNarrowed` and `FirstFragmentThatReturnsAfterTheLossOfAllIsKept`.

**Cost.** While any live block is lost, all undecodable stripes stay, until its disks are purged. One that a crash has left waits for a cycle without a restart.
Optional fields in the messages and in `gc/cycle`; under an older controller such stripes stay, and an older collector drops them as before. Not measured.
