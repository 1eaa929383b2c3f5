# The fault run on separate machines, rebuilt

Date: 2027-01-09. Commit: 59c12f5. Status: current.

Seed 1824245820 [filled its cluster](../measurements/independent-check.md#recorded-runs-with-sends-by-reference), its scripts were lost, and a
[first rebuild](../../gc/decisions/resumable-collection.md#the-run-that-filled-its-cluster) was never shown to reproduce that. A model that wrote none of
the product's code rebuilt the run again from the recorded counts. Those scripts were lost too; [the third version](../../store/measurements/space-under-faults.md) is `bench/scheduled_fault_run`.

## What is the same

| | recorded | rebuilt |
|---|---|---|
| machines | seven 4-core servers with 8 GiB, five with etcd, and one client; TLS; 720 s | the same; the client has six cores |
| load | eight loads, 14,700 requests/s, 9,356 of them writes, to 282 disks; 156 keep their history and the others 40 s | the same, with 9,413 writes/s |
| stored at three copies | about 90 MB/s; 13 GB were live at the `ENOSPC` | computed: 90 MB/s, and 13.7 GB |
| kills and pauses | 79 of nodes and 32 of etcd members; 15 kills of a gateway | the same counts |
| losses | 3 wipes and 2 rollbacks of one pair of nodes, starting with two wipes and 37 s without a fault | the same |
| machine faults | 9 partitions; power losses of one server, twice of two, and three times of all; 15 clock jumps | the same counts |

The seed is the same number, but the generator is new, so the times and victims differ. These were not recorded, and are guesses or come from
[earlier runs](../measurements/faults-on-real-machines.md): each load's rate and disk size, outages of 0.2 to 9 s, partitions of 6 to 12 s, power losses of 5 to 8 s,
`lost_after` of 30 s, and etcd's data on the same 8 GiB. Machine faults follow a fixed list, one every 40 s.

| load | disks | requests/s | route | history |
|---|---|---|---|---|
| `fleet`, 4 KiB | 100; 44 | 2,000; 1,000 | gateway; direct | whole |
| `database` | 8 | 200 | gateway | whole |
| `unaligned`, compressible | 4 | 300 | direct | whole |
| `fleet`, mixed sizes | 100 | 600 | gateway | 40 s |
| `uniform`, duplicates, 40% reads | 8 | 7,400 | gateway | 40 s |
| `sequential` | 2 | 5 | gateway | 40 s |
| `uniform`, 35% reads | 16 | 3,200 | direct | 40 s |

`cluster gc`, moves and drains run throughout, and expiry stops 40 s before the end. A client that shares no code with Varve compares exports,
clones and in-place restores with its own copy of each state.

The checker had been undecided about the last load, whose unanswered writes expire. Its log is now archived every 12 s. That decides each unanswered
write before the check, and shows that no entry changed.

## Runs

| commit | seed, layout | outcome |
|---|---|---|
| d7a9d40 | 1824245820, stripes | **`ENOSPC`** after 500 s, with 30 GB stored and 8.6 GB live. Collection gave up at each fault. |
| 25ae680 | 1824245820, three copies | Passed, with at most 32 GB stored. |
| 25ae680 | 1824245820, stripes | **`ENOSPC`** after about 684 s, with 38.6 GB stored and 15 GB live. Compaction is too slow under these faults. |
| 25ae680 | a fresh one, stripes | Passed. |

All 24 histories of the last three runs passed, and their scrubs were clean.

## Reading and use

The gateway, its keeper, multiplexing, the watch hub, deferred input, direct reads and the coded log were read against the model's knowledge of
the NBD specification, etcd's API and the manual pages; those texts were not opened again. Each test that [the guarantees](../../../docs/guarantees.md) name
singly was read, and about 100 commands were tried with invalid or extreme arguments. Nothing lost data or gave a wrong answer.

| finding | test |
|---|---|
| A command that had run for 5 s failed with "the cluster is unavailable" if its node paused for 2 to 4 s. Three `cluster gc` commands of the first run did. | `LongRequestSurvivesAPauseThatEndsJustAfterTheResponseTimeout` |
| `gateway --listen ''` reported an address in use. | `test_invalid_arguments_name_the_cause_and_change_nothing` |
| `bench/fault_run` counted an undecided check as the rejection of a planted violation. | none |
| The guarantees omitted devices, etcd members, upgrades, commands' failover and certificates, and nothing kept their test names current. | `test_every_promise_names_tests_that_exist` |
