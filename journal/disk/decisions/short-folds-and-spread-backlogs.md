# Short folds on a slow store, and backlogs that spread

Date: 2027-01-10. Commit: e40521b. Status: current.

**Problem.** The run of [pacing-writes](pacing-writes.md) kills one of five nodes whose folds lag. Repeated on a loaded machine, its busy disks stalled for 28.4 and 5.2 s, and once for 2.8 s.
In the first two runs, no fold made progress for 17 s after the kill. The logs of the second show a collection cycle that had begun 2 s before it.

**Cause,** by reading. A fold that has lost the race with a cycle probes its objects again. A stripe with a dead member cannot be confirmed, so its blocks are read and put as three copies.
Four folds of 128 MiB need 19 s for that over those links, and free no backlog space meanwhile.

**Short folds.** If a fold's blocks took over 2 s, and over four times as long as the rest of that fold, the next cut is what would have fitted. It is at least 32 MiB.
In `BusyDisksContinueWhileAFoldPutsItsBlocksAgain`, a busy disk stalls for 10.3 s without this.

**Spread backlogs.** A gateway resumes all its disks at one successor. Once that has loaded a disk's headers, it redirects a disk with 32 MiB unfolded to the successor that the disk's id selects.
Quiet disks are not delayed, and a stream has at most 16 such disks. A node declines a disk once, so a successor that cannot acquire it causes no loop.
Five seconds after the kill, the fullest node had 555 and 579 MiB unfolded, against 719 to 827. The ids are random, so one run still left three of four busy disks on the first successor.

| rejected | why |
|---|---|
| Remember which objects the cycle's marking has confirmed | It helps only if the cycle begins before the failure. |
| Confirm a stripe without its dead member | The drop lists rely on a put having marked every member. |
| Redo the fold from memory | Its progress so far would be lost to the pacing, which stops the writes at once. |

**What failed.** The first version timed the whole fold, and went down to a quarter of the current maximum. On a small cluster that is 2 MiB, and under faults most of a fold's time is fixed.
Each slow fold then made the next one smaller, and the scheduled fault run stalled for 48 s.

**Cost.** A slow store gets up to four times as many folds. A redirected disk's headers are read twice. The two changes were not measured separately on real processes; [the figures](../../testing/measurements/stall-limit.md) are of both.
