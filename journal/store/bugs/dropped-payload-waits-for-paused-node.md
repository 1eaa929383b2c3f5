# A read of a large write waited for a paused node after its stripe was dropped

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model checking recorded requests. After a collection cycle had dropped the payload stripe of an unfolded write, one paused node delayed its read by 5 to 10 s.

**Cause.** The look-up by hash followed the search for the stripe, which waits for every node if it finds nothing.

**Fix.** Both run at once, and the first that has the blocks ends the read. A loss is still concluded only from the search and then a later look-up.

**Test.** `BlocksOfADroppedStripeAreReadWithoutWaitingForAPausedNode`.

**Cost.** One more look-up for blocks that the members of their stripe cannot serve.
