# The reads of recovered payloads stopped the successor's stream

Date: 2027-01-10. Commit: a05eeecb. Status: fixed.

**Found by** a model testing saturation (KI-119).

**Symptom.** On links of 100 Mbit/s, the kill of an owner with 30 MiB of unfolded writes stalled quiet disks of the surviving nodes for 3.6 s, and had healthy successors fenced.

**Cause.** A fold requested 4 MiB for each of its disks at once, and asked the next holder for each MiB after a fixed 60 ms. The responses share the connections of the stream's appends and heartbeats.
A client's read of one such payload also waited for the fold's whole request for that disk.

**Fix.** A thread's folds share one [window](../../disk/decisions/windows-from-measured-delay.md) of 25 ms, and request a payload only in its turn. The hedge delay follows the bytes in flight and the measured rate. With 48 MiB, the stall was 0.3 and 0.2 s in two runs; the unfixed build ran once.
A connection of their own was not built: the window already bounds the queue, and the link would still be shared.

**Test.** `RecoveredPayloadsAreReadOnceAndDelayNoClient`.

**Cost.** The window starts at 256 KiB, so it takes six round trips to open. Until then, a read of 1 MiB from a holder that has just failed is hedged after 220 ms instead of 60.
