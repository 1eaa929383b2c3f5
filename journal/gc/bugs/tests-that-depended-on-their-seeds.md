# Two tests of collection passed only by their seeds

Date: 2027-01-10. Commit: b2a84277. Status: fixed.

One read fewer at a store's start shifted the simulator's random draws, and two tests failed. Other seeds made them fail without that change too.

## Restarts doubled a cycle

`FourRestartsPerCycleAtMostDoubleItAndStoredBytesStayLevel` failed 6 of 30 seeds, in two ways.

**Three cycles of 240 took 44.5 to 47 s, against a limit of 43.7.** Traces of the tasks showed two faults of the dispatcher:

- A new controller put a task last if the first subscriber had it and a later one lacked it. It ran alone for 6 s at the end. It now goes first, like any interrupted task.
- An attempt ran to its end although a restarted node had lost its marks, and was then repeated at the same cost. The dispatcher now gives it up at its next poll.
  While other nodes still receive its marks, it does so once per task, so a node that keeps restarting cannot stop the others.

With the first fix 1 of 48 seeds failed. Giving up only the attempts without any receiver left 4 of 60, with other restarts. With both fixes 0 of 60 failed, in 960 cycles.
The slowest took 43.7 s, just within the limit, and that is the worst case of this workload. Its pages of four hashes make the first tasks last 6 s, longer than the 4.4 s between restarts,
so a cycle can make no progress until the fourth node has returned.

**The peak of the stored bytes was over 1.25 times that of the first four cycles.** The test was wrong. History expires in steps, so about every fifth cycle frees a third as much as the others, and a peak follows.
The first such peak always fell into the second half: the ratio of the halves averaged 1.13 over 60 seeds, even with equal restarts in both. With eight cycles per half it averages 1.00, between 0.88 and 1.14.
The limits are unchanged, and a leak now has twice as long to show.

## The slowest collector was not the one that was cut off

`OnlyADisturbedCycleOnNearlyFullNodesEndsWithoutItsSlowestCollectors` failed 15 of 40 seeds, and the test was wrong. A cycle cuts off only a collector that retries. The collector that the test partitioned spent its 12 s for retries
in the timeouts of its first pass, and finished. The test passed only if one of its peers happened to collect a stripe, and retried that.
Connections now fail within 10 ms, and the partitioned node is the collector of one of the two stripes, so at most two of five nodes retry. It passes 60 of 60 seeds.
