# The balancer ignores a burst that has ended

Date: 2027-01-10. Commit: 3ea02251. Status: current.

## Problem

On 13 rented machines at a sustainable load, c9a4ca6 moved about 500 disks in 300 s without a fault. Six [slow verdicts](../../control/bugs/busy-link-counts-as-slow.md) caused some. But the balancer also moved disks in 28 of its rounds.

By reading, a disk's cost halved every second. A fifth of the disks burst to 100 times their rate for 0.25 s, which then counted as 12 times their load. So the balancer moved disks whose burst was over, and chased the next.

## Options

| option | |
|---|---|
| a longer exponential mean | Not built. A moved disk starts at zero, so its destination would look idle for many rounds. |
| the median of five seconds | Not built. It is zero for the many disks that send less than one request per second. |
| require an imbalance in several rounds | Not built. It needs state in the controller, and still selects the disk by its last burst. |
| **the mean of the last eight seconds, without the highest** | A new disk has the mean of the samples that it has. |

## Cost and evidence

A lasting rise reaches three sevenths of its value after 4 s, where it reached 94%. The thread's utilization and congestion, which trigger most moves, are measured as before.
Only `LoadMeterTest` shows the effect. The number of moves on real machines was not measured for this change by itself.
