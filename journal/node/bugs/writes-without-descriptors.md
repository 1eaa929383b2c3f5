# A node without file descriptors blocks its clients' writes

Date: 2027-01-09. Commit: 9a4d156. Status: fixed.

**Open. Found** by a model reading the history of the tests: commit 6917c55 stopped requiring that writes complete while a node has no descriptors.

**Symptom.** With the original criterion, the writes completed in three of four runs. In the fourth the other nodes took the disk over, and the client waited until the limit was lifted, 15 s later.

**Cause.** That node logged that it could not reach three log nodes, since each new connection failed. Its client had no gateway, so nothing else could serve it.

**Why it is not fixed.** The test lowers the limit to three, and Linux then allocates no descriptor however many the process closes. So a reserve of descriptors cannot pass it, and no program can make the new connection.
A reserve would help in a real shortage, and was not built. Closing the client's connection would fail the criterion too.

**Test.** `test_writes_complete_while_descriptors_have_run_out` is expected to fail. It restarts three nodes, so that every run needs a new connection.
