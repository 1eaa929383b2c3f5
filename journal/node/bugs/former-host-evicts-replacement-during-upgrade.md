# During the upgrade, a former host evicted its replacement

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the operator's procedures.

**How it showed.** Three hosts of de1f7e8 were replaced by empty ones with the newer release. When they booted again they registered with their old data, the replacements exited, and a disk lacked blocks. After the upgrade a former host exited, but the replacement then refused its next start.

**Cause.** A replacement retired the former directories by deleting `generations/<id>`. de1f7e8 reads an absent key as generation 0, accepts every directory, and rewrites `mounts/<id>`.

**Fix.** The replacement raises the generation instead, which de1f7e8 checks before it rewrites that record. Each start also creates the key if it is absent, for clusters in which it has been deleted.

**Tests.** `test_former_host_with_the_earlier_release_does_not_evict_its_replacement` and `RestoresTheGenerationKeyThatAnEarlierReleaseHasDeleted`.

**Cost.** One small key per node, also in new clusters.
