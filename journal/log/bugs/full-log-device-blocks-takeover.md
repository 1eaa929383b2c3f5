# With full log devices, one large write blocked a takeover

Date: 2027-01-09. Commit: f7bf925. Status: fixed.

**Found by** a model testing the log.

**Symptom.** An etcd outage filled log devices of 128 MiB while a 32 MiB unaligned write was in flight, and the owner crashed. Writes resumed 36 to 66 s after etcd's return, or not within 150 s.

**Cause.** A takeover copies the unacknowledged tail to three nodes, and only the fold after it frees space. The log's capacity ignored the size of its device, so nothing was left for that copy. Free files
were deleted only by a 30 s timer, and a failed allocation kept what it had got.

**Fix.** The capacity leaves 68 MiB of the log's file system: one large batch by which a writer may exceed it, and one copy. A frame that does not fit first takes the space of free files, and then, after a new manifest, of folded ones.

**Rejected.** Ending the log before a tail that does not fit: a batch with too few visible copies may have been acknowledged.

**Limits.** Other files can still take that space, and a file system under 91 MiB leaves less. The takeover then waits until space is freed or a log node is added.

**Tests.** `LargeCopyTakesTheSpaceOfFoldedBatches`, `LogCapacityLeavesRoomOnItsDevice`.

**Cost.** A smaller log on a device under 8 GiB, so writes wait sooner during an etcd outage.
