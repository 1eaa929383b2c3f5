# The health was `ok` although the loss of a node would have stopped all writes

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing the core. With two of five nodes full, the health was `ok`, and stopping a third made every write fail with `ENOSPC`.

**Cause.** The status counted full nodes among those that take writes, until writes had stopped.

**Fix.** It is `degraded` if too few nodes would have space without two others.

**Test.** `IsOkOnlyIfWritesFindSpaceWithoutAnyTwoNodes`.

**Cost.** One full node of five now degrades the health, so procedures that wait for `ok` need space first.
