# Independent check of cluster version 2

Date: 2027-01-08. Commit: 11636ba. Status: recorded.

A checker that wrote none of the code since af1c1a6 compared it with [the guarantees](../../../docs/guarantees.md): by reading, with the
real binary, and with recorded histories. It found no lost write and no wrong read.

## Findings

| finding | found by | outcome |
|---|---|---|
| A client that left 32 MiB of flush replies unread behind a pending 32 MiB read aborted its gateway. | comparing the replay buffer's capacity with the session's limits | fixed |
| The error of a resumption told a tenant whether a disk of another name exists. | a test that no longer bound the disk id to the name | fixed |
| With stripes, the status showed a dedup ratio of 2.6 for random data. | use | fixed |
| With etcd paused and one node killed, the first write to an idle disk waits. af1c1a6 answers it. | reading the idle mark, then both binaries | [open](../open-problems.md) |
| With stripes, the fault run's scrub restored 32 and 18 copies in 2 of 7 runs. | the fault run | [open](../open-problems.md) |

My first guess for the last was unswept garbage, but later cycles deleted nothing. The 18 were logged: nine locators that each had
one copy, of blocks that also had a newer locator on all owners. No fragment was missing.

## Recorded histories

`bench/fault_run` gained gateway restarts throughout, pauses of 100 to 400 ms, brief rollbacks of two nodes followed by the loss of two
others, kills during moves, and a crash of all nodes with one staying down. All runs had TLS, six nodes on tmpfs, and a loaded machine.

| seed | variant | node faults | gateway restarts | acknowledged writes | histories |
|---|---|---|---|---|---|
| 487424991 | | 29 | 89 | 301,381 | pass |
| 277024357 | upgrade from af1c1a6 | 30 | 95 | 299,742 | pass |
| 356798658 | stripes | 37 | 87 | 301,472 | pass; the scrub fails |
| 835468125 | | 23 | 95 | 601,752 | pass |
| 407615298 | aa17c5d | 23 | 74 | 676,908 | pass |

Only the last two had the node that stays down. No client saw an error or reconnected. In a first attempt at seed 356798658, two paused
nodes died of a `SIGHUP` whose sender is unknown. No node sends one, and 780 further pauses did not reproduce it.

Of the simulator seeds 7340000 to 7341999 on 7e9fc16, the checker rejected 7341590. It passes with only the checker's fix, 776d1a8, applied.

## With the real binary

These passed, from scripts that are not in the repository:

- eight short rollbacks under load, each followed by the loss of two other nodes, and two rollbacks across an idle mark;
- 26 variants of a delayed write to a shared disk, and 337 gateway kills under four writers of one;
- eight ways to shorten a retention, and an expired past state through failures of its server, its gateway and all nodes;
- reads while three of seven nodes are lost, and 25 reuses of a granted name around a paused node;
- imports with references or truncation, the commands that need `--force`, and two bursts in a timeline;
- upgrading four of five nodes and downgrading them again, under load.

## Changed tests

Deleted tests belong to deleted mechanisms or have successors, except `IgnoresLateDuplicatesOfAFinishedCycle`, which is restored. The soak's
storage limit rose from 1.3 to 1.9 times, because [compaction](../../store/decisions/compaction.md) now tolerates more garbage. The simulation tolerates a
gateway's error after a replay of unknown outcome, as it did after a restore, since replays now fence.

## Not checked

Power loss, torn log frames and partitions outside the simulator; a real guest's timeline; the rule tests in a `sanitize` build; data races;
and most of the code of stripes.

## Second check: stripes and the specifications

A model that wrote none of this code checked [the last design changes of stripes](../../store/decisions/stripe-losses-and-leaks.md), and read `nbd`, `gateway`, `meta` and `runtime`
against NBD's `proto.md`, etcd's `rpc.proto` and liburing's pages on receives, cancellation and waiting. The restart detector, synchronized members, partial listings
and partial stripes hold while at most two nodes are lost. It found no mismatch with etcd or io_uring, and none with NBD beyond those that [the manual](../../../docs/nbd.md) states.

| finding | outcome | test |
|---|---|---|
| Concurrent `node remove` commands each passed their checks. Four at once removed three or four of six running nodes, which loses data. | Drains and removals compare one etcd key, so each is checked against the earlier ones. | `ConcurrentRemovalsSeeEachOther`, `test_concurrent_removals_leave_a_copy_of_everything` |
| A scrub lists a dropped stripe as absent, restarts revive its fragments, and a put relies on them. The scrub then dropped the locator that it had just acknowledged. | A put or probe during the check keeps the locator. | `LocatorThatIsPutDuringItsCheckIsKept` |
| Once transfers no longer marked fragments, a put missed the rollbacks of members that were replaced before it ended, and collection dropped its stripe. | After a change of its group, any restart makes the put start over. | `DuplicateSurvivesRollbacksOfMembersThatAreThenReplaced` |
| A gateway that ran out of descriptors while it received the keeper's list asked again, and resumed connections that it was already serving. | It skips sockets that it has. | `test_gateway_that_ran_out_of_descriptors_resumes_each_connection_once` |
| After requests that started in the receive buffer, a session started one beyond its limit. | It checks the limits after each wait. | `NodeStartsNoMoreThanMaxConnectionRequests` |
| Two rules had no guard and no test: a listing needs the newest table, and a returning node makes every group compare again. | Both have them. `spec/stripe_listing.pml` now has nodes that leave and return. | [safety rules](../safety-rules.md) |
| The replacement of `AbandonedFragmentIsCollectedOnceALostNodeIsRemoved` was weaker: nothing tested that a removal lets an undecodable stripe be collected. | Restored. | `FragmentOfUnknownOriginIsCollectedOnceALostNodeIsRemoved` |
| Nothing tested the bandwidth limit, or that a clone inherits no grant. | Both hold. | `BandwidthLimitPacesRequests` |

The changes of 62e2095 are as strict as what they replaced. The earlier wait of 50 ms and the fully blocked handoff still pass, and run beside the new schedules.

One guess was wrong. Members that each respond to both rounds of a listing between a rollback and their repair seemed to prove an intact stripe absent, and I wrote a
restart check for it. The scenario passed without it, because every recovery changes the table. The scenario now tests that rule instead.

The same model read the later changes to collection, repair, puts, takeovers and the fault runs, through 47890d6. Apart from the table's findings, it found no unsafe change
and no weakened test.

Beyond two lost nodes, one case remains. If a member's lost fragments reappear without a change of the table's members, the others do not retry the stripes that they
had found undecodable, and the health is `ok`. The next scrub repairs them. This was found by reading only.
