# A drain never ended with stripes and `gc_interval = "0"`

Date: 2027-01-09. Commit: 0930431. Status: fixed.

**Found** by a model testing the operator's tools. `node drain --wait` on one of five nodes had not returned after 120 s, at the health `ok`, and returned after `cluster gc`. 6a6ba3d does the same. By reading, the repair of a lost node waited likewise.

**Cause.** Only a collection cycle copies stripes into a narrower code, and the scheduler started none.

**Fix.** Stripes that need narrowing start a cycle whatever `gc_interval` is. Naming `cluster gc` in the status was rejected, since redundancy would still wait for the operator.

**Test.** `test_drain_narrows_stripes_without_automatic_collection`.

**Cost.** With `gc_interval = "0"`, such a cycle also removes garbage and expired history.
