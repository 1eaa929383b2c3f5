# An accepted loss reuses sequence numbers, and does not fence every client

Date: 2027-01-09. Commit: 1f59eef. Status: fixed.

**Found** in the documented limits, by a model listing the promises. It needs the loss of more than two nodes, and an administrator's consent.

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

## The fix

Both arguments above assumed too much.

**Numbers cannot be gapless and unused only if the same disk continues.** `accept-loss` now seals each disk of the stream before it ends the stream: the disk is deleted, and cannot be undeleted. A clone with a new id continues it.

| option | outcome |
|---|---|
| keep the sealed disk live and read-only | every path that opens or changes a disk needs a new check, and a reconnecting VM reads the rewound state |
| delete it | chosen: those paths already refuse a deleted disk, and its history stays readable |
| the clone takes the same name | a VM that reconnects continues on a rewound disk, and `NAME@5` changes its meaning; available as `--suffix ''` |
| create the clone in the sealing transaction | impossible: the clone needs the fold, which needs the stream's end |

So the sealing transaction writes a `RecoveryClone` with the clone's id, and a repeated command finishes it. Nobody asked for the deletion, so the sealed disk does not expire while that record or a snapshot of it exists.
A disk that lost nothing is sealed too, since nothing shows which did.

**A time limit does not end the first promise,** because writes may be delayed, and without etcd they already stop at the bound on unfolded data. A writer now reads its stream's record through etcd's log every 30 s,
and neither acknowledges nor confirms 330 s after the last such read began. The record states that limit, and `accept-loss` waits for it, plus 2%, after it has seen the fence.
A watch would not do, since a cut-off member of etcd reports no change. The limit is `lost_after` if that is longer. It is not shorter for a short `lost_after`, which would turn brief outages of etcd into stalls.
The clock matters only beyond two losses. The cost is that an idle cluster's reads and writes wait in an outage of etcd of over 5 minutes.

**Tests.** `DiskSealingTest`, `WriterWorksUntilItsLimitAndResumesWithEtcd`, `test_administrator_accepts_the_loss_of_the_whole_log`.
