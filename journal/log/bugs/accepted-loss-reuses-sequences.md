# An accepted loss reuses sequence numbers, and does not fence every client

Date: 2027-01-09. Commit: 1f59eef. Status: open.

**Found** in the documented limits, by a model listing the promises. Open. It needs the loss of more than two nodes, and an administrator's consent.

**Symptom.** After `cluster accept-loss`, a sequence number of a lost write denotes a later one. A client without a gateway reconnects, and continues on the rewound disk.
A removed owner that still runs with three removed log nodes can acknowledge writes that nobody else will see.

**Why it stays open.**

- Numbers cannot be both gapless and unused. Let the log survive through number n. In one execution nothing followed n, and in another k writes followed and were lost with all their holders. The remaining nodes and etcd are
  equal in both, so both continue with the same number. Only n + 1 is gapless in the first, and it is reused in the second. Filling the range with empty entries would reuse its numbers too, and a restore to one would lack its write.
- The command does fence every attachment, with or without a gateway, since `loss_epoch` covers them all and their connections close. A client that
  [reconnects](../../gateway/bugs/reconnecting-client-escapes-fence.md) is a new attachment, though, and equals the restarted VM.
- A removed owner cannot be stopped. In one execution etcd and two nodes are down, and the owner must acknowledge with the other three members. In another the three are cut off and removed, and the loss is accepted.
  They receive the same messages in both, so they acknowledge in both. A time limit on writes without etcd would end the first promise, and rely on the owner's clock. Stop a node before removing it.

**Tests.** Expected to fail: `AcceptedLossReusesNoSequenceNumber`, `RemovedOwnerAcknowledgesNoWriteAfterAnAcceptedLoss`,
`test_superseded_direct_client_stays_fenced_after_its_node_fails`.
