# A node whose own clients filled its link counted as slow

Date: 2027-01-10. Commit: a05eeecb. Status: fixed.

**Found by** a model testing saturation (KI-119), and seen again on 13 rented machines, where two of three verdicts were withdrawn at the first opportunity.

**Symptom.** On links of 200 Mbit/s, four writers had all five nodes reported as slow in turn: 11 verdicts and 55 handovers in 60 s, 3.6 MiB/s, and a quiet disk that stalled for 5.1 s.

**Cause.** Observers compared only round trips. A fold queues 20 ms of bytes on its own link, so the owner was the outlier wherever its disks went. Any delay of 0.8 s was also enough for an evacuation that outlasted it by 5 s.

**Fix.** Each report has the process's current and peak traffic. [The decision](../decisions/load-is-not-slowness.md) has the three rules. The same load gave no verdict, 8.1 MiB/s and a stall of 1.0 s, and in a later run 8.0 MiB/s and 1.2 s; the unfixed build ran once. A later run on the rented machines, at 32,000 requests/s, had no verdict in 230 s.

**Tests.** `NodeWhoseClientsFillItsLinkKeepsItsDisks`, `BusyDiskLeavesAnOwnerWithASlowNetwork`, `RecurringShortDelaysCauseOneEvacuationAndHideNoSlowNode`, `LinkLoadTest`, `DelayHistoryTest`.

**Cost.** One atomic addition per send and receive, and one more report for each measurement that passes its screening. The decision lists the slow nodes that are now left later.
