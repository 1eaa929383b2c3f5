# A scrub took a cached block for a stored one

Date: 2027-01-09. Commit: 8ab7efa. Status: fixed.

**Found** by a model testing the core. All three copies of a block were damaged while every node had it in its read cache. The scrub passed and the health was `ok`, until a restart made the block `EIO`.

**Cause.** The check of references proved presence by a get, which every cache policy answered from the cache.

**Fix.** That get ignores the cache. If it proves the object missing and the checking node's cache has it, the object is stored again. The caches of other nodes are not searched; the disk is then reported as damaged.

**Test.** `BlockThatOnlyACacheHasIsStoredAgain`.

**Cost.** None.
