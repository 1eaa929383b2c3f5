# Two errors named another project's disk

Date: 2027-01-10. Commit: a62b85d. Status: fixed.

**Found by** a model [using the API as a tenant](../../testing/measurements/review-of-usage-and-changed-tests.md).

**How it showed.** On a full cluster, a tenant's creation failed with `the last writes of 'victim/zzsecret' need its remaining space`.
In the simulator, a fold of one disk failed with the name of another disk of its stream, and with the hash of that disk's missing block.

**Cause.** Both errors describe state that all projects share: the fold reserve, and the last error of a stream's fold.

**Fix.** Both say "a disk", and the node logs the name. The fold's error loses the name where it arises, so no caller has to filter it.
The damaged disk keeps the full error, for its own callers and for `cluster status`.

**Test.** `FoldReserveTest` and `ErrorOfAnotherDisksFoldDoesNotNameTheDamagedDisk` in `tests/disk`. Both failed before the fix.

**Cost.** An administrator reads the name from the log. While every fold of the stream fails, the status has the reason twice, once without the name.
