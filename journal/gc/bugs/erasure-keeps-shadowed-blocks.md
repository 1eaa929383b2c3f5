# An erasure keeps the expired blocks that a disk's layers shadow

Date: 2027-01-10. Commit: c9a4ca6. Status: open.

**Found** by a model testing the store. A guest trimmed 1 MiB and kept writing. Ten retentions later the erasure succeeded, and all 256 blocks were still stored. A snapshot from after the trim had the same effect.

**Cause.** Collection marks every block of every layer, and a disk with history merges its layers only once a sixth of their blocks is shadowed.

**What is fixed.** The erasure no longer succeeds. It scans the addresses of each root's oldest checkpoint and restored checkpoints, does all its work, and then fails with the names of those that have a partly shadowed layer.
It can name a disk whose shadowed blocks are all retained elsewhere.

**What is left.** The blocks stay. Every cycle would have to mark private layers through their merged view, since a later cycle otherwise reports the erased blocks as damage. That risks wrong deletions, and was not attempted.

**Tests.** `NamesEveryDiskThatKeepsExpiredBlocksAfterAnErasure` compares with a model. `ErasureRemovesTheExpiredBlocksOfADiskInUse` is expected to fail.

**Cost.** On a cluster with running VMs, the command nearly always ends with that error, after it has erased everything else.
