# `accept-loss` could not clone a disk whose unfolded write needed a lost block

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing recovery.

**Symptom.** Three nodes were lost with a log segment and some blocks. `cluster accept-loss --yes` sealed the disk, and every attempt at its clone timed out.

**Cause.** The clone needs a fold of all entries, and the fold of a partial write waited for the lost block for good.

**Fix.** The fold of a sealed disk tracks which bytes of each patched block are lost. A version that keeps one gets a hash that no contents have, so it reads as `EIO`, and the check of references names the disk.
Cloning the last foldable sequence would drop acknowledged writes. Keeping the lost block's hash would return outdated bytes once any disk stored that block again.

**Tests.** `CloneHasTheWritesThatFollowAPartialWriteToALostBlock`, `VersionIsLostExactlyIfItKeepsALostByte`.

**Cost.** The surviving bytes of such a version become unreadable, unless writes of the same fold cover the whole block. Every release reads the hash as that of a missing block.
