# An erasure skipped a former log on a later device

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing the store's devices. A first device was removed from `data_directories` and later listed last. Its `log` kept a purged disk's blocks for good.

**Cause.** The erasure replaced only the files of the open log.

**Fix, test and cost** are those of [dropped roles](erasure-skips-dropped-roles.md).
