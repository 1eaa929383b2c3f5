# Directories that had never been used together had equal pack numbers

Date: 2027-01-09. Commit: 488c6d6. Status: fixed.

**Found by** a model fixing [the ranges of pack numbers](../../store/bugs/equal-pack-numbers.md), from reading.

**Symptom.** In the simulator, a node that ran on a new directory while its own was absent gave its packs the same numbers. A start with both is then refused, since they "belong to different stores".

**Cause.** A set of directories chose its pack numbers only from what those directories recorded.

**Fix.** A node publishes its next pack number with its write mark. A store with another id than the published one continues 65,536 numbers after it.

**Test.** `DirectoriesThatWereNeverUsedTogetherHaveDistinctPackNumbers`.

**Cost.** An optional field in `store/marks/<id>`. Once the published number exceeds 2³¹, only the directories' own ranges apply, so that emptying them still frees the numbers. Packs that collide already are still refused.
