# Interrupted mark tasks ran last

Date: 2027-01-09. Commit: 251b1d5. Status: fixed.

**Found by** a model that ran `GcRestartTest` with more seeds. Seed 15 took 2.02 times the undisturbed cycle, against a limit of 2. After other changes of the schedule, that seed passed and seed 29 failed alike.

**Cause.** A task that a restart had interrupted went to the end of the queue. Long tasks are the likeliest to be interrupted, so the cycle ended with tasks of 6 s on two workers while three were idle.
A node that had missed those tasks could also time out before they ran.

**Fix.** Such a task goes to the front. One whose walk has failed still goes last, so that one outage does not use up its three attempts.

| queue, over seeds 1 to 40 | mean ratio | highest | failing seeds |
|---|---|---|---|
| before | 1.34 | 2.01 | 29 |
| always in the order of the plan; not kept | 1.29 | 1.93 | 1, 5 and 29, by their stored bytes |
| interrupted tasks first | 1.28 | 1.86 | none |

The stored bytes are sampled at one moment of each cycle, so any change of the schedule can move a seed over those limits. That the last row has no such seed is chance: of seeds 41 to 80, all kept the time limit, but 59 exceeded the limit of its peak bytes by 0.3%.

**Test.** `GcRestartTest` with seed 29.

**Cost.** A task that is repeated early for one node may have to be repeated for another. The table includes that.

**Seed 59.** The stored bytes of one run range from about 4.8 to 7.7 MB, since compaction tolerates 30% of garbage and writes continue during a cycle. The test took the largest of four
single samples for a half's peak, so seed 59 compared four low samples (at most 6.45 MB) with one high one (8.09 MB). It now samples every second, with unchanged limits.
Over seeds 1 to 80, the highest ratio of the peaks is then 1.20 and that of the minima 1.21, against 1.25.
