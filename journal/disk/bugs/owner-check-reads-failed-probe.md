# A node that was cut off aborted while it checked an owner

Date: 2027-01-09. Commit: db8e7d6. Status: fixed.

**Found** by simulator seed 9300472, one of 2,000 fresh seeds that a model ran. A node that reaches etcd but no other node, and that a client asks for a disk, can abort. Commit 82c9081 caused it.

**Cause.** The direct probe of the owner keeps running during the probes through its successors. If it failed meanwhile, the log line of the verdict read its response. If it succeeded meanwhile, a live owner could be declared failed.

**Fix.** The checker evaluates a response that arrived meanwhile, and reads only a successful one. Four other places that race two results were read, and return the result unopened.

**Test.** `SurvivesAProbeThatFailsDuringTheIndirectProbes` aborts without the fix. The seed passes. `AcceptsAResponseThatArrivesDuringTheLastIndirectProbes` fails without the evaluation of the late success.

**Cost.** None.
