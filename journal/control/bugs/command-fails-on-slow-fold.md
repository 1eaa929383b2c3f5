# A command failed if its fold took over 30 s

Date: 2027-01-09. Commit: 6a9f103. Status: fixed.

**Found** by a model reading the owner's operations, and shown in the simulator by delaying a fold's commit for 40 s. A clone failed with "timed out waiting for recent writes to be folded". Nothing was lost or applied, and the fold continued.

**Cause.** The owner's wait and the request to the owner had fixed timeouts of 30 s and 90 s.

**Fix.** Both now follow the fold's progress. After 30 s the owner goes on waiting while the fold has not failed and has started or uploaded blocks within the last 60 s. The caller asks
the owner every 30 s whether such a fold runs, and times out 90 s after the last time that one did. Waiting without any timeout was rejected: a fold that hangs reports no error.

The second fold of a restore, resize or move, during which the disk's writes are blocked, keeps its 30 s, so that a command does not stall a guest for longer. It has only the writes that arrived during the first.

**Tests.** `SlowFoldTest` in `tests/disk`.

**Cost.** A command whose fold hangs fails after 60 s instead of 30 s. An optional field in the owner's response; with an owner of an older release the old timeouts apply, and with an older caller that of 90 s.
