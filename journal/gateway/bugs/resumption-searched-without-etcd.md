# Without etcd, a gateway asked every other node before the owner

Date: 2027-01-09. Commit: e3b6e82. Status: fixed.

**Found by** models testing the log and the clients.

**How it showed.** While etcd had no quorum, a reset connection stalled its disks for 5 s per other node, although the owner still served them.

**Cause.** Only the owner can resume an attachment without etcd, and it was asked last. A restarted gateway did not know it at all.

**Fix.** Beside that search, the gateway asks the former server every second. The replay buffer stores its address. Two resumptions never run at one server together,
because the later closes the earlier's connection. Asking the owner first was rejected: one that has failed but responds to pings would delay each failover by 5 s.

**Tests.** `GatewayResumesAtItsOwnerWhileOtherNodesWaitForEtcd`, `GatewayResumesOnceAtAnyLatency`, `test_restarted_gateway_finds_the_owner_without_another_node`.
The real reset now pauses for 1 s.

**Cost.** One more field in the replay buffer, which older gateways ignore. A relayed disk still needs etcd to resume.
