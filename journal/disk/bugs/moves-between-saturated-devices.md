# On slow log devices, the balancer's moves stalled a reader

Date: 2027-01-10. Commit: 3ff248bc. Status: fixed.

**Found by** a model testing saturation. It was the remainder of [KI-88](../../log/bugs/slow-devices-stop-streams.md): on log devices of 1 MiB/s, a burst of writes stalled a disk that only reads for 3.8 s.

**Cause.** The stream counted as congested, so the balancer moved its disks, the reader among them. A handover waits until the stream's last batch is durable, and its etcd commits wait for the same devices, through the metadata journal.
The moves gained nothing, since the other streams of a small cluster use those devices too.

**Fix.** A congested thread offers no disk to the balancer while the appends to most log nodes take 50 ms longer than twice their heartbeats. The reader then stalled for 0.1 s, and the burst took 20 s. With only the [smaller window](../decisions/windows-from-measured-delay.md), that was 2.9 s and 24 s (one run each).

**Test.** `NoDiskMovesWhileMostLogDevicesAreSaturated`.

**Cost.** While those devices are saturated, a busy thread keeps its disks too. In a cluster of ten or more log nodes, one stream rarely meets the condition, and its disks move to other devices as before.
