# Open problems

Unfinished work, and failures without a test. Delete a line when it is fixed. Bugs with a test are [known issues](../../README.md#known-issues).

## Reads

- Cold reads, sequential reads and the boot storm [miss their targets](../store/decisions/reading-stripes.md). At 1 M reads/s the storm's p99 is 19 to 31 ms, as in af1c1a6, not 10.
- A large read waits up to 170 ms for a node that responds while its device stalls.
- Beside a tenant that reads as fast as it can, a quiet disk's reads [take two to three times as long](decisions/fair-reads.md) as alone, on a busy machine. A holder has no fair queue among servers.
- A copy of a disk whose holes are mostly above 256 KiB still takes [up to four times as long](bugs/block-status-unaligned-and-slow.md) as from qemu-nbd.

## Failures

- On [16 machines](decisions/takeover.md#on-16-machines), two failed nodes stall for 0.5 to 1.0 s, not 0.6, and a power loss for 8.2 to 8.6 s, not 8.
  No failed node there held an etcd member.
- While one of its log nodes is down, the first write of an idle stream needs an etcd commit, so it waits through an outage of etcd.
  In af1c1a6 it did not. That is the cost of [the idle mark](decisions/takeover.md#idle-streams).
- After an owner's failure on one machine, the load had not caught up at the end of [three of six runs](../bench/measurements/figures-of-aa17c5d.md), with latencies
  of up to 0.96 s; that happened once in six with af1c1a6. The cause is unknown.
- After a crash of all nodes, an idle disk on a busy stream still waits for a log node that stays down.
- A takeover gives all disks of one gateway to one successor, [however large their backlog](decisions/pacing-writes.md). Only the balancer spreads them afterwards, which no test covers.
- A resize and a forced restore block the disk's writes for a whole fold of its stream, however far that lags.
- A disk whose recovered payloads are unreadable in the log fails every fold of its stream. Skipping it would need a copy of those payloads.
- A disk with unfolded large writes stays on its node until they are folded. Clients without a gateway stay on a slow node.
- A node that was slow or restarted gets disks back only when another has 1.4 times the mean load, and a slow one is the last choice for 5 minutes.
- The controller's election and the etcd client do not use `PeerHealth`.

## Tests that depend on their schedule, or became weaker

- `SlowFoldTest.FoldCompletesAlthoughItsPutsTakeOverFiveSeconds` needed 5 to 10 simulated minutes in 2 of 12 seeds, against its limit of 5. The cause is unknown. The limit was doubled for a while, and is restored; the committed seed passes.
- `FloorsTest.EveryCutIsAPrefixDespiteSkewsMigrationsTakeoversAndGatewayRestarts` lets its failed node return after 2 s, and asserts no takeover.
- `DeadStripeIsDroppedWhileNodesAreDownInTurn` stops the leader last, and passes 17 of 20 seeds. No test checks that exactly three nodes with left-out devices are needed.
- The tests of `test_attachment_upgrade.py` run only with `VARVE_PREVIOUS_BINARY`, which CI does not set.
