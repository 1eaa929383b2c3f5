# History could not expire once other files had taken the reserves

Date: 2027-01-09. Commit: 58d97ac. Status: fixed.

**Found** in the documented limits.

**Symptom.** On devices that other files had filled, no head could be stored, so only a purge freed space. Also, while writes waited for down nodes with space, trims were admitted without any check.

**Cause.** The reserves were only accounted for. The allocated reserve file served compaction alone.

**Fix.** The reserve file has up to half a pack more, which a node frees for a fold or an expiry that it would refuse, once between two compactions. Deleted disks expire without a write.
Trims wait for down nodes as writes do. A trim without any space is still refused with `ENOSPC`, since it could not be folded.

**Tests.** `LiveDiskExpiresAfterOtherFilesHaveTakenEveryReserve`, `DeletedDiskExpiresWithoutAnySpace`, `TrimWaitsForADownNodeThatHasSpace`.

**Cost.** Up to 128 MiB more are allocated per node, out of space that was already reserved. A file that keeps growing can still take the freed space first.
