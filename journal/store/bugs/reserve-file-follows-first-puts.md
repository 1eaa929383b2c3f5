# A device that filled right after the first puts could not be compacted

Date: 2027-01-10. Commit: 03c1da84. Status: fixed.

**Found** by restoring a weakened test, which failed for 11 of 24 seeds.

**Cause.** The reserve file grew only at the poll of the free space, once a second. If other files took the device before that, compaction had no space for the survivors of the only pack.

**Fix.** A store allocates the first 2 MiB when it starts. Until it has one whole pack, a put first grows the file for its own bytes. Later the file grows by 3/64 of the written bytes, and has half a pack to spare.

**Rejected.** The full 12 MiB for an empty store: a purged store would keep them. Allocating the first step in the first put: on slow devices that put was hedged.

**Tests.** `NodeThatFillsBeforeItHasAReserveFileDoesNotBlockNarrowing`. Three tests had relied on the missing file to make a node full. They now leave it no free byte, and one of them stores ten times as many blocks.

**Cost.** Up to five puts of a new store wait for an allocation and a sync.
