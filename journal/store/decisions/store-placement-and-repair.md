# Store placement and repair

Date: 2027-01-08. Commit: 5bad620. Status: current.

## Problem

Objects are immutable and have no leader, so a put is easy: any three nodes will do. The hard question comes later.
After a node is lost, wiped or rolled back, which objects lack a copy, and when is it true again that any two nodes
could be lost? A node holds 10 G objects, so the answer cannot be a list of objects, nor a comparison of everything.

## Placement

A table assigns 4,096 partitions. Vacancies go to the emptiest eligible node; then partitions move from the fullest
node to the emptiest while that lowers the maximum. Ties break pseudo-randomly, so that each of 150 nodes has over 80
partners to share its repair. From `tests/store/partition_table_test.cc`:

| nodes, failure domains | fullest / mean | table size | copies moved by a join / necessary | by a loss or drain |
|---|---|---|---|---|
| 5, 5 | 1.000 | 20.6 KB | 2,048 / 2,048 | 2,459 / 2,458 |
| 40, 8 | 1.003 | 21.2 KB | 299 / 299 | 308 / 308 |
| 150, 150 | 1.001 | 25.3 KB | 81 / 81 | 82 / 82 |
| 200, 10 | 1.009 | 28.7 KB | 61 / 61 | 62 / 62 |

## Knowing what to repair

| option | why not |
|---|---|
| Repair the partitions that a lost node owned | Misses its stand-in copies: the other two holders do not know that an owner was skipped. |
| Compare digests of all partitions after each loss | Puts in flight and sweeps at different times make honest replicas differ. It also touches 4,096 partitions for a node that had 82. |
| The client tells the owners when it uses a stand-in | A second round trip, and durable state on each owner, on the path that is already degraded. |
| Repair after every restart | Would catch every rollback, but costs 20 G probes for each rolling restart of one node. |

Chosen: **a node lists a partition in etcd before it acknowledges a copy in it.** A stand-in pays one etcd write for
all the partitions of a request, once. The rest follows from version numbers:

1. When a node is lost, or reports lost data, the controller stamps each partition on its list with the new table
   version. A change of owners stamps the partition too.
2. Nodes refuse writes that were routed by a table older than the stamp. The client then counts from zero.
3. Each holder of a stamped partition waits for its earlier writes, then probes the owners with all its hashes and
   puts what they lack. A holder that is not an owner drops its copies afterwards, and removes the partition from its list.
4. A partition is under-replicated while any holder or owner does not answer, has an unstamped loss, or has not finished
   step 3 since the last loss; also while three lost nodes list it. Rebalancing alone never counts.

All holders push, since none is known to be complete. Each takes the partitions in its own pseudo-random order, and
probes first; in the join test they send less than 1.25 times the new node's share. The cost is that one damaged copy
makes its holders probe a whole partition.

## Repair and garbage collection

Repair probes must mark. Otherwise an owner could answer "present" for an old unmarked copy, and then sweep it. So every
probe keeps its object, garbage or not, through one cycle, and a repair that retried from the start would keep garbage
for ever, exactly when a full cluster needs it gone. Copies therefore resume at the last confirmed hash, nothing is
probed for an owner that is down or has refused for lack of space, and repair never uses the space reserves. A scrub
that overlaps a cycle delays some garbage by one cycle.

## Rollback: what the random tests found

A node publishes its write mark twice a second, so a rollback by less goes unnoticed in etcd. Clients close that gap:
each request returns the mark from the node's last response. The first version lost a third copy in 6 of 600 seeds,
while the status was clean. A rolled-back stand-in found its partition empty and released it within a millisecond,
before any client had spoken; the loss report then covered only the partitions that it still held. Now the report
covers what the previous process held, and a node remembers the marks of eight processes, in case it restarts again
first. 1,600 seeds pass.

The remaining gap: a rollback by less than the publish interval, when every client that saw those writes has also
restarted. The object keeps two copies until the next scrub, and the status does not show it.

## Rules

Each test, in `tests/store_cluster/store_rules_test.cc`, passes with its rule and fails without it.

| rule `store.` | test | without the rule |
|---|---|---|
| `requests_carry_epoch` | `RequestsCarryEpoch` | A node sweeps what was put for the current cycle. |
| `drop_follows_marking_probes` | `DropFollowsMarkingProbes` | A stand-in drops the third copy. |
| `drop_checks_table_version` | `DropChecksTableVersion` | Two nodes each drop in favour of the other. |
| `drop_checks_epoch` | `DropChecksEpoch` | A marked copy is dropped in favour of an unmarked one. |
| `restart_detects_loss` | `RestartDetectsLoss` | A wiped node stays empty. |
| `clients_reveal_rollback` | `ClientsRevealRollbackThatEtcdMisses` | A short rollback stays unrepaired. |
| `holdings_precede_copies` | `HoldingsPrecedeCopies` | A lost stand-in's copy is not replaced. |
| `stale_table_is_refused` | `StaleTableIsRefused` | A put counts a copy on a node that has since been wiped. |
| `absence_needs_two_rounds` | `AbsenceNeedsTwoRounds` | A get reports an object as missing while it moves. |

## The client

- A request is late after the node's smoothed latency plus four deviations, but at least 10 ms for a get and 250 ms for
  a put. A fixed short delay would triple the load of an overloaded cluster. The two have separate estimates and
  suspicions, because a stand-in costs an etcd write and a handoff, and another replica costs one read.
- A get prefers the local replica only by four objects in flight. With five nodes, an unconditional preference gives
  the local node 60% of one server's reads, three times the mean.
- Puts probe one message in 32, and all of them while a quarter of the objects are duplicates.
- LZ4 is skipped if 256 sampled bytes have at least 146 distinct values; random data has 162.
- The cache is S3-FIFO, in shards with a mutex each, shared by a node's loops. Fetches in flight are shared only within
  a loop, which avoids wake-ups across threads; each loop may fetch a cold object once.

`bench/store/store_benchmark.cc`: five nodes and a client in one process, loopback, ext4, 131,072 incompressible blocks. Six
runs on a 32-core VM that other builds were loading (load average 17 to 42), so the ranges are wide. CPU is in µs per
object and includes the kernel and the local engine.

| operation | whole process | client loop |
|---|---|---|
| encode: hash, sample, checksum | 4.0 to 4.7 | all |
| put, three new copies | 23 to 37 | 5.6 to 9.4 |
| put, duplicates | 1.6 to 2.8 | 0.6 to 1.1 |
| get, 1 MiB sequential | 16 to 25 | 3.6 to 4.9 |
| get, random, depth 128 | 38 to 54 | 13 to 22 |
| get, random, depth 16 | 59 to 101 | 17 to 28 |
| get, cached | 0.6 to 1.0 | all |

The slowest run was under `perf`. In its puts, routing takes about 0.2 µs per object; the socket's two copies and page
allocation take 5.4 µs and wake-ups over 3 µs. Cold random reads are mostly kernel time: at low depth a message carries
one or two objects. Not tried: passing a node's own copies between its threads instead of over loopback, which would
save a fifth of the socket cost with five nodes and nothing with 150.

Tried and reverted (and later adopted; see [the read path](../../disk/decisions/read-path.md)), in the commit "Rank replicas once per slice of fetches": one ranking of the replicas for all fetches
of a turn, for fewer messages and more adjacent reads. Medians of three alternating runs on the loaded VM: CPU per
random read at depth 16 fell from 65 to 51 µs, and did not change at depth 128 or for sequential reads, where the node
already reads across gaps of 16 KiB. Random reads per second were lower in two of the three runs. The noise exceeded
the differences, so it deserves another measurement on a quiet machine.

## Repair on real processes

Five nodes on the same loaded VM, 1.25 GiB stored. Two nodes were killed and restarted with empty directories, then two
others. Status returned to `ok` 8.3 s and 3.5 s after the restarts; a scrub of all 309,945 copies then took 2.5 s, and
found none damaged or missing.

## The write mark of an idle node

`test_two_nodes_return_with_old_disks` failed once in 75 runs, and in 3 of 3 with a publication interval of 5 s. The mark of
an idle node stands still, so an old copy of its disk passed for current if every node died within one interval of the next
put: the health was `ok` with one copy left. Now the first put after a quarter of an interval without one is answered only
when etcd has the new mark, or after 250 ms (`store.publish_mark_after_idle_period`;
`RollbackOfTheFirstPutAfterAnIdlePeriodIsDetected`). Doing so for every put would put etcd on the path of every fold slice.
