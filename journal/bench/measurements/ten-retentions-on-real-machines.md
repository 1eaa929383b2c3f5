# Ten retentions on real machines

Date: 2027-01-10. Commit: aad86081. Status: recorded.

## The question

Do writes of real sizes and cold reads stay level for ten retentions with 8+3 stripes, through a real network, separate clocks and real power losses, while two machines are destroyed?
The same run should give the rate of repair, and the p99 during repair and collection, whose target is 1.25 times.

One machine cannot answer that. Its processes share a clock and a page cache, so a kill loses no unsynced write. They also share one device and their cores, so repair slows the clients for reasons that a cluster does not have.
The [earlier aged runs on real machines](../../store/decisions/default-layout.md#aged-on-sixteen-machines) had writes of 4 KiB, a retention of 16 s and no fault.

The smallest cluster for it has 13 nodes, of which 11 remain for 8+3, and five also run etcd. Three hypervisors supply the load. All 16 machines have 4 cores, and are needed for about half an hour.
The scripts are first rehearsed on one machine, with a network namespace for each.

## The answer

Bytes and memory stay level, and nothing is lost. Latency does not stay level, and both p99 targets are missed. [The documentation](../../../docs/fleet.md#ten-retentions) has the command and the table of the retentions.

## Runs

| run | where | outcome |
|---|---|---|
| 1 | rehearsal on two cores, 200 requests/s | The load refused a `--fill-size` of 2 MiB. |
| 2 | the same | One history was correct. I deleted the cluster's files while the other checks were running. |
| 3 | the same | All four histories were correct. `node remove` once timed out after 3 s on the starved cores, so that node stayed down and the scrub was incomplete. The real run retries that command. |
| 4 | 16 machines, held for 23 minutes: 23 core-hours | Below. No process crashed, and no client reconnected. |

The hosts withheld 2 to 11% of the machines' CPU time, and the nodes used 60 to 75% of their cores. Each store was on a loop device of 8 GiB, shared with its log and any etcd member.
The load had `--request-timeout 3m --failure-timeout 5m`, so that a client would wait in its gateway.

With a retention of 120 s, the check sees only the last log entries, although it checks every read. Ten further disks therefore took 100 requests/s with a retention of 72 h, and their 83,838 writes were all in their logs.
The retention of the other disks was raised after the load, so that sampled states would not expire during the check.

| second | event |
|---|---|
| 297 to 345 | One node's clock is 60 s ahead, and another's 60 s behind. The health stays `ok`. |
| 372 | One node loses power for 10 s. |
| 417 | Two lose power for 10 s, one with an etcd member. |
| 474 | All 13 lose power for 5 s. The longest stall is 9.2 s, and the health is `ok` at 496. |
| 617, 670, 688 | A machine is destroyed, removed, and repaired: 1.3 GB of fragments and 1.8 M records. |
| 857, 909, 938 | Likewise the controller's machine: 1.7 GB and 2.1 M. |
| 1,183 | The node whose host withheld the most CPU time counts as slow. |

After the single power losses, the health was `ok`, then `degraded` again for 2 to 4 s with "store node must return", and then `ok`. That was not examined.

## Latency by phase

These are medians over seconds without a fault or a repair, by the phase that the controller reported before and after the second.

| nodes | seconds between cycles; in the sweep and the stripes | write p50, ms | write p99 | read p99 |
|---|---|---|---|---|
| 13 | 121; 76 | 8.4; 12.3 | 26; 299 | 29; 57 |
| 12 | 28; 93 | 10.7; 13.6 | 41; 336 | 52; 89 |
| 11 | 31; 155 | 10.6; 15.9 | 31; 240 | 39; 79 |

Between cycles the p99 hardly changes, so the rise over the run follows the share of the time in collection. A cycle over 6 M references took 11 to 25 s on 13 nodes, 22 to 34 s on 11, and 48 to 65 s around a loss.
Marking took 2 to 4 s of that. A node copied 16 MB/s of survivors (10 to 22 for the middle 80%), and all together 0.8 stored bytes per written byte, or about 1.5 copies per block.

**The cause of the tenfold p99 is not established** (KI-99). Writes suffer far more than reads, and the median little. That suggests the large writes, whose fragments are committed in order behind those of survivors.
The benchmark does not report latency by size, and no profile was taken.

| repair | write p99 in the 47 s before, ms | while locators are sent, 8 to 10 s | with only fragments left |
|---|---|---|---|
| first | 46 | 223 | 76 |
| second | 57 | 221 | 50 |

The repair of fragments has a pacer, and that of locators has none. Cycles also ran in all of these periods, so they do not isolate the repair.
