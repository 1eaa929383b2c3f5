# The waiting reads of held disks stopped the large requests of other disks

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing atomic restores.

**Symptom.** An operation held 16 disks with queued reads of 1 MiB for 15 s. Requests of that size to other disks of the thread waited as long.

**Cause.** A read kept the space for its reply while it repeated its attempts.

**Fix.** It returns that space between two attempts, which also covers reads of unavailable blocks.

**Tests.** `ItsReadsStopNoOtherDisk`.

**Cost.** A repeated read queues for the pool again. A block status request still keeps its 64 KiB.
