# After a node's pause, a gateway waited for it at the next failure

Date: 2027-01-10. Commit: e40521b. Status: fixed.

**Found** by the stall limit of the scheduled fault run, on five nodes with seed 2.

**Symptom.** Nodes 4 and 1 were paused for 9 s. 2.4 s after they resumed, nodes 4 and 2 were paused. The disks of node 4 were taken over after 3 s, and those of node 2 not within the 4.7 s of its pause.

**Cause.** A paused node's kernel accepts connections, and a handshake [may finish](retries-amplify-an-overload.md). So the whole pause became that node's response time, which halves only with each later ping.
The gateway then took seconds of silence for load: it checked the owner late, kept the paused node as its first successor, and waited for it.

**Fix.** The estimate grows to at most four times its value plus 100 ms per round trip. Requests that waited together are one round trip, so a pause adds 100 ms. An overload reaches 2 s in three round trips.

**Wrong at first.** The longer timeout for a third failed node was suspected, but no successor had logged a check. Ten pauses of two nodes on a new cluster stalled for at most 0.9 s.

**Rejected.** The minimum of the last two responses: a ping and a handshake both end with the pause.

**Test.** `HidesPausedOwnerWhileItsSuccessorIsPausedAgain`, which stalls for 5.5 s without the fix.
