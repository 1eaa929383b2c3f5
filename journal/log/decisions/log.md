# The replicated log

Date: 2027-01-08. Commit: 41be007. Status: current.

The log must acknowledge a write after one network round trip and one synced device write, survive
any two losses, and stall for well under 100 ms when a log node dies or pauses. Its cost per write
must fall as the load rises.

All timings below were taken on a 32-core VM that ran builds and other tests at the same time (load
average 35 to 55). They compare options; they are not the product's figures.

## Replication: three of five, with one writer

| option | cost per batch | when a member pauses | verdict |
|---|---|---|---|
| Raft group per stream | five copies to survive two losses | nothing for a follower; an election for the leader | 67% more device and network bytes |
| three fixed replicas | three copies | stall until a failure detector and etcd agree | seconds, and needs etcd |
| three of five with hedging | three copies | one hedge delay | chosen |

A stream has one writer that never changes a batch, so a batch is identified by its stream and number
alone. That simplified more than expected:

- A log node indexes and seals by stream, and knows nothing of segments except the start count in
  each append. A copy from any segment is as good as any other for reading.
- Folding needs no roll. The writer sends its committed fold point with each request, and nodes drop
  what it covers. A stream rolls only when its members change.
- Whether the replies can prove absence does not depend on the batch. Recovery is therefore one round
  of seals, whose replies list the batches above the acknowledged number.

The end is recorded after the lease wait, not before. That puts one etcd write after the wait, but
everyone who finds a recorded end can serve at once, without sealing or waiting.

At a roll the writer drops its lease and regains it one round trip later. Keeping both segments'
leases would save that round trip, at the price of a second set of member states.

## Hedging

A timer from the send time hedges when the whole cluster is slow, which adds load at the worst moment.
So a copy is late only relative to its siblings: after another member has stored the same batch, plus
the largest of 10 ms, three times the usual latency, and that first copy's latency. With at most two
faults, one of three always answers. The usual latency follows each batch's second-fastest copy,
because the fastest is usually the local node and the slowest may be the faulty one.

A late member gets no batches until it answers, and is the last choice for 10 s. Only the batches in
flight are sent twice. In the simulator, any two members that are paused, killed or powered off cost
one stall below 30 ms, and no write in the following seconds takes 5 ms, the roll included. With every
disk at 40 to 50 ms, no fourth copy is made. On the overloaded machine, with a p99 near 70 ms, 1 to 7
of about 1,000 batches were hedged.

## Batch size

At first a batch that was not full left only while fewer than `pipeline_depth` were in flight; the
present rule is in [the write path](../measurements/write-path.md). Five nodes on ext4,
30,000 writes/s for 3 s, alternating runs, whole-cluster CPU:

| depth | µs of CPU per write | batches of one stream | p50, ms |
|---|---|---|---|
| 1 | 82, 78, 78 | 840, 772, 839 | 10.5, 9.3, 13.4 |
| 2 | 88, 81, 89 | 1,332, 1,178, 1,448 | 9.0, 11.1, 8.7 |

Depth 1 saved 4 to 12% of the CPU, and the latency was lost in the noise. The default became 2, because at
depth 1 an entry waits half a round trip on average before it leaves, which is 1.5 ms on a 3 ms
network. At queue depth 1 on tmpfs, p50 through NBD was
0.31 ms.

## Files

A synced write into an unwritten extent also commits ext4's journal. fio, 8 KiB direct `O_DSYNC`
writes, p50 of three alternating runs:

| file | µs |
|---|---|
| `fallocate` only | 1,028, 528, 823 |
| filled with zeros first | 362, 428, 183 |

So files are filled in the background and then recycled. Filling the whole capacity at start would
take seconds and gigabytes, so files grow from 4 to 64 MiB with the backlog; an idle new node holds
8 MiB. The cost is that space is written twice on its first use. A commit never waits for the filling:
it interrupts it.

One ring file would be simpler, but one fenced stream that waits for recovery would block the ring for
all others. Files are therefore freed in any order, and each starts with a manifest of the files that
are still needed, which makes a missing or truncated file detectable.

One frame is in flight at a time. Then every frame proves that its predecessor was synced, with no
extra field, and commits grow with the load.

Recycling leaves tenants' payloads in the files, so a frame carries a random salt, and its checksum
covers its batches' checksums. Otherwise a torn write could expose a forged or stale batch.

## What went wrong

| finding | found by | fix |
|---|---|---|
| A delayed copy of the transaction that creates a stream recreated it after its deletion, since a deleted key has revision zero again. It had been judged harmless; in fact nodes kept the batches, and a slow recoverer could adopt a record without its root. | 438 of the first 10,000 seeds | Creation also replaces a key per server thread. |
| Full nodes refused recovery's copies, but only recovery frees a fenced stream's space. A reserve of a few files was not enough. | 1 of those seeds | Copies ignore the capacity, and are stored once. |
| On a full device no file could be freed, because that needed a manifest in a free file. | reasoning about the previous row | The node reuses a listed file without needed batches, and keeps half a file for copies. |
| Two seeds kept deleted batches for more than 10 s. | the second 10,000 seeds | The test's fault: it left stale etcd reads on after the faults had healed. |
| The model did not finish in four minutes with five members and two losses. | `spec/check` | Numbering interchangeable nodes and bounding restarts left 231,000 states. |

After these fixes, seeds 1 to 10,000 pass.

## Rules and their tests

Each scenario in `tests/log/safety_rules_test.cc` passes, and fails without its rule. The last column
counts the failures in 500 seeds of `random_faults_test.cc` without the rule, before draining and lost
nodes were added to it. Its zeros are why the scenarios and the model exist.

| rule `log.*` | scenario | without the rule | mutant in `spec/log.pml` | seeds |
|---|---|---|---|---|
| `three_copies` | AcknowledgesOnlyAtThreeCopies | two losses take an acknowledged entry | yes | 12 |
| `sync_before_acknowledging` | SyncsBeforeAcknowledging | a power loss takes acknowledged entries | | 223 |
| `copies_in_one_segment` | CountsCopiesInOneSegment | one loss takes an acknowledged entry | yes | 1 |
| `leave_segment_before_closing` | LeavesSegmentBeforeClosingIt | acknowledged entries lie past the end | yes | 0 |
| `seal_every_open_segment` | SealsEveryOpenSegment | the same | yes | 0 |
| `seal_quorum` | SealsAllButTwoMembers | a fenced writer acknowledges | yes | 93 |
| `sync_before_seal_reply` | SyncsBeforeAnsweringSeal | the same | | 6 |
| `restart_seals_segments` | RestartSealsSegments | the same | yes | 0 |
| `seals_outlive_streams` | SealsOutliveStreams | the same | | 0 |
| `wait_for_lease` | WaitsForLease | a lease overlaps the successor | | 412 |
| `restart_counts_as_renewal` | CountsRestartAsRenewal | the same | | 0 |
| `replicate_tail` | ReplicatesTailBeforeServing | a served entry is lost | yes | 5 |
| `first_end_is_final` | KeepsFirstRecordedEnd | recoverers disagree | yes | 12 |
| `absence_needs_start_count` | TakesNoEvidenceFromRestartedNode | one rollback shortens the log | yes | 0 |
| `record_loss` | RecordsLoss | three empty disks yield a short log, not an error | yes | 0 |
| `later_frame_proves_damage` | TreatsBadFrameBeforeValidOneAsDamage | damage gets no loss mark | | 0 |
| `confirm_deletion` | ConfirmsDeletionWithExactRead | a stale read drops a live stream | | 4 |
| `settle_ambiguous_commit` | SettlesAmbiguousCommit | an applied commit is reported as aborted | | 0 |
| `create_stream_once` | CreatesStreamOnce | a deleted stream returns | | 20 |

## Known limits

- After every member has restarted, recovery needs each one that is not lost. A member that stays down
  delays it until the controller declares that member lost.
- A rollback within the 2 s before the high-water mark is published is not detected. It counts as one
  of the two tolerated losses.
- With more than two members of an open segment lost, recovery waits forever. There is no command that
  accepts the loss.
- An entry of 32 MiB occupies the writer's loop and each log node's loop for its copy and checksum.

## Sources

- BookKeeper's BP-46, "Running without the journal", read in full (proposed in apache/bookkeeper
  #2706). Its ensemble coverage is the n − 2 seal quorum. Its two scenarios, a forgotten fence and a
  forgotten entry, are `restart_seals_segments` and `absence_needs_start_count`. It fences and marks
  every ledger at boot; a start count does the same with one etcd write.
- Excerpts of apache/bookkeeper #2614 and #2616: a recovery read that does not fence loses data, so
  every recovery request here seals first. #2908: a corrupt entry was reported as absent; here it leaves
  the index only after the loss mark is in etcd. #1067: recovery must not wait for a hanging node. #2615:
  recovery started below the last ensemble; here it starts after each segment's `first_batch - 1`.
- LogDevice's `docs/Recovery.md`: seal, examine only what follows the last known good record, and
  replicate the outcome. It plugs holes and keeps later records. Varve ends at the first hole, because
  sequence numbers are gapless, and records the end in etcd instead of a bridge record.
- Protocol-Aware Recovery (FAST '18), from its abstract and from summaries, not the full paper: a
  corrupted entry must not be mistaken for a torn one, and a replica must not deny an entry that it
  cannot read. The last frame stays ambiguous, which is why a restarted node's denial is weaker.
