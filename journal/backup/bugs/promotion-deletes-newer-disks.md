# `promote --time` deleted the standby's newer disks

Date: 2027-01-10. Commit: 4ae8e8c4. Status: fixed.

**Found by** a model reading the [promotion after an invalid manifest](promotion-after-invalid-manifest.md).

**Cause.** The follower had applied a manifest that was damaged later. The promotion replaced each newer disk with the last valid point, and deleted those without a point, although they were the only copies of those writes.

**Fix.** Such a point is restored beside the standby's disk. With `--time`, the disks that are newer or have no point are kept, and named in a warning.

**Test.** `APromotionAfterAnInvalidManifestKeepsTheNewerDisks`.

**Cost.** The administrator deletes them.
