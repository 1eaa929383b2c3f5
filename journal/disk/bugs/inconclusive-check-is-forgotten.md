# The health was `ok` after a check of three losses that a stopped node had made inconclusive

Date: 2027-01-09. Commit: b90c5b4. Status: fixed.

**Found by** a model reading [the check that follows three losses](../../store/bugs/three-store-rollbacks.md).

**Symptom.** Three of five nodes started with empty stores while a fourth was down, with `gc_interval = "0"`. Once that node had returned, the health was `ok` in 39 of 40 samples over 80 s, and named no disk.
That was one of two runs. In the other a head was missing, so the cycle was suspended until the node returned, and then named the disk.

**Cause.** While a node is down, a check cannot prove that a block is absent. The cycle recorded that error and ended, and any cycle that has ended counted as the check of the losses before it.

**Fix.** A cycle begins by adding those partitions to the suspect ones, which only a conclusive check clears. They keep the health `degraded`, and repeat the check at most once a minute.

**Test.** `InconclusiveCheckOfThreeLossesIsRepeated`. On real processes, all six runs with the fix named the disk, and were never `ok`.

**Cost.** Those repeated cycles, while a node is down after three losses. No format changed. Not measured.
