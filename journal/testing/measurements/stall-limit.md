# The scheduled run with a stall limit

Date: 2027-01-10. Commit: e40521b. Status: recorded.

**Two runs have met the limit of 5 s, both among [the last seven](#the-last-runs).** In all of the earlier ones no client saw an error, every history passed the checker, and the scrub restored nothing.

They ran on one VM beside builds and other tests, with seed 2 on five nodes and seed 1 on 13. Two later runs were stopped early to free the machine.

| build | nodes | cores, load average | longest counted stall | cause |
|---|---|---|---|---|
| e5caaab | 13 | 6, about 100 | 19.4 s | Unknown; this build logged no cause. Restarts of all nodes counted 9 to 12.5 s. |
| about e40521b | 5 | 6, about 120 | 9.3 s | `store_space`. Another 4.8 s were [a gateway's bug](../../gateway/bugs/pause-inflates-response-time.md); 8.0 s after a restart of two nodes are unexplained. |
| about e40521b | 13 | 24, about 120 | 6.8 s | An allowed wait that the run did not yet recognize. All other stalls took 4.0 s or less. |
| first version of [short folds](../../disk/decisions/short-folds-and-spread-backlogs.md) | 5 | 24, about 150 | 48.5 s | `fold`: its cuts had shrunk to 2 MiB. |
| the same | 13 | 24, about 150 | 23.6 s | `fold` |
| about 1657547 | 5 | 24, 120 to 2,000 | 31.5 s | `store_space`. Until the 560th second, 5.7 s. Then 19.4 s, in which restarted nodes took 13 s to log their first line. |
| the same | 13 | 24, 120 to 2,000 | 22.4 s | `store_space`. Until the 614th second, 3.6 s. |

## The allowed waits

Their definition was widened twice after runs that failed, so the first three rows are not comparable with the others.

1. A killed process counts as down for 3 s after its restart, and an etcd member for 3 s after any outage. Before, the quorum counted as back at the moment of `exec`.
2. A wait that has begun lasts until the missing node returns. Before, it ended 10 s after the restarts, although a recovery still needed that node.

They grew from about 20% of a schedule to about 30%. A stall counts with all its parts outside them.

After a [review](review-of-usage-and-changed-tests.md#the-waits-that-the-scheduled-run-allows), three undocumented cases were removed. The waits now cover 24, 26 and 25% of the schedules of seeds 1 to 20, on 5, 7 and 13 nodes.
One of those cases is a wait that safety needs: a takeover from a paused owner while two other members of its open segment have restarted. It now counts as a stall.
The review also proposed to draw the network faults outside the allowed waits. That was not done, so a stall that lasts as long as such a fault can still pass.

## The last runs

They use the narrower waits, and ran in tmpfs beside builds and tests, at load averages of 100 to 450. From the middle of the second on, their processes had a higher scheduling priority than the other work.
No client saw an error, every history passed the checker, no scrub restored a copy, and no write logged a wait for `store_space`.

| build | nodes, cores | longest counted stall | its cause | longest cycle | highest stored GB, of 6.6 |
|---|---|---|---|---|---|
| before the fixes | 5, 4 | 9.0 s | A gateway's search spent 5 s on its failed owner. Another disk waited 7.8 s for a fold. | 135 s | 4.7 |
| with a [timeout for stripes](../../gc/bugs/stripes-keep-old-marks.md) | 5, 4 | 13.3 s | Probably fair queueing after a write of 1 MiB, beside a slow fold. | 89 s | 5.0 |
| with the first fix of [stale locators](../../store/bugs/stale-locator-waits-for-paused-members.md) | 5, 32 | 5.7 s | A read waited for paused nodes. | 30 s | 4.6 |
| the same | 13, 32 | **3.8 s** | A restart of all nodes. | 49 s | 4.8 |
| about 9cf2a5ca | 5, 32 | 8.3 s | KI-94, below. | 37 s | 4.0 |
| aad86081 | 5, 32 | **3.3 s** | Not analyzed. | 28 s | 4.1 |
| aad86081 | 13, 32 | 6.9 s | After a restart of all nodes, they took 5 to 7 s to start, of which 3 s are allowed. Another 5.5 s followed a slow fold. | 140 s | 5.2 |

Each row is one run, and the cores changed with the builds, so no single gain is shown. Two runs that shared four cores were stopped, since their nodes took 30 s to start. Three more were stopped within minutes to free the machine.

## What is left

**A move to a failing node** (KI-94). A node began to drop large packets. A gateway then searched for one disk through a loss of quorum and the 4 s between that and the next, in which the other disks resumed.
Its last errors named that node, although the disk had been on another. So the disk had probably just been moved there, and the other nodes kept redirecting to it. No log line shows that move.

**Collection on saturated cores** (KI-66). In the last run on 13 nodes one cycle took 140 s, and about half of the nodes ended at the limit for writes. Marking has no timeout, and needs every server.
The stalls without a fault, of 4.6 to 40 s, were not measured again, and writes still stop instead of slowing when the cluster is full.

**In the earlier runs, the cluster became full after the fill.** The images bring it to 60%, the disks that keep their history add to that, and about half of the collections fail.
In the second run a drain's narrowing began at 49% and the stored bytes reached 80%. The next cycle took 112 s through a restart of all nodes, and spent 54 s on copying stripes that had little garbage.
A cycle ends early only once most nodes have finished. Ending it whenever space is short was not tried, since a large cluster's cycles could then never collect stripes.

Letting waiting writes use a part of the folds' reserve was not built. It would give a server thread under 1 MB/s, which hides the stall from this limit but helps no guest.

## Single faults

Each ran once with e5caaab, at a load average of about 90.

| fault | result |
|---|---|
| The owner's link drops large packets. | The highest latency was 1.6 s. |
| The owner's store port is blocked. | 0.03 s, and no partition stayed under-replicated. |
| Two of five nodes are lost at 46%; one is lost at 61%. | No write failed, or took over 0.1 s. |
| Small nodes are overwritten at 60%. | No `ENOSPC`, but a stall of 10.2 s. |

The kill at the bound on unfolded data, with store ports of 160 Mbit/s, stalled busy and quiet disks for:

| build | eight reserved cores | shared cores |
|---|---|---|
| b2a8427 | | 2.8 and 0.6 s |
| e5caaab, or about e40521b | 32.2 and 0.2 s; 0.3 and 0.2 s | 28.4 and 0.3 s; 5.2 and 0.3 s |
| first version of short folds, whose cuts are the same at this size | 0.5 and 0.3 s; 0.6 and 0.2 s | |

The long stall needs a cycle within the fold of the kill. The logs of the last two runs were not kept, so they do not show whether that happened.
