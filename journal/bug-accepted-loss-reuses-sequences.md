# An accepted loss reuses sequence numbers, and does not fence every client

**Found** in the documented limits, by a model listing the promises. Open. It needs the loss of more than two nodes, and an administrator's consent.

**Symptom.** After `cluster accept-loss`, a sequence number of a lost write denotes a later one. A client without a gateway reconnects, and continues on the rewound disk.
A removed owner that still runs with three removed log nodes can acknowledge writes that nobody else will see.

**Why it stays open.**

- No remaining node knows the last lost number. Skipping a safe distance would leave a gap, and every format, and the log's check for lost entries, relies on there being none.
- The command does fence every attachment, with or without a gateway, since `loss_epoch` covers them all and their connections close. A client that
  [reconnects](bug-reconnecting-client-escapes-fence.md) is a new attachment, though, and equals the restarted VM.
- Nodes that are cut off together see only an etcd outage, during which writes are promised to continue. Stop a node before removing it.

**Tests.** Expected to fail: `AcceptedLossReusesNoSequenceNumber`, `RemovedOwnerAcknowledgesNoWriteAfterAnAcceptedLoss`,
`test_fenced_direct_client_stays_fenced_after_its_node_fails`.
