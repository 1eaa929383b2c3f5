# Open problems

Unfinished work, and failures without a test. Delete a line when it is fixed. Bugs with a test are [known issues](../../README.md#known-issues).

## Collection and repair

- Under [frequent faults](../store/measurements/space-under-faults.md#what-remains) a cycle with stripes takes up to 28 times as long, and stored bytes reach 2.3 times the live ones.
- A store of up to 40 GiB is nearly full at 40% headroom, and its compaction then stops yielding. What that costs clients is not measured.
- `cluster gc` on nearly full nodes can end early after a restart. It warns, but the next cycle is not thorough.
- A thread without writes between two outages of nodes with space does not wait in the second.
- No Spin model covers the marks of a stripe's former holders. A simulator test does.
- `GcRestartTest` [depends on the exact schedule](bugs/interrupted-mark-tasks-ran-last.md). Of 80 seeds on commit 2828d2f, one took 2.02 times the undisturbed cycle (limit 2), and one stored 1.52 times a low baseline sample (limit 1.5).
- A sweep checks at most 1 M duplicate locators. Obsolete ones beyond that stay until later cycles, a scrub, or the death of their blocks, and a scrub counts a superseded one that it completes as restored.
- With stripes, a cycle [computes](measurements/collection-with-stripes.md) to 6.4 to 9.9 h, but **to 21 to 25 h, not 12, if every write causes one copy** of a survivor.
- Four restarts make a cycle of 90 s 1.4 times as long, but [one of 10 s](measurements/collection-with-stripes.md#restarts) up to 4.1 times.
- A restarted node keeps its locators and history for a cycle if it returns just as the stripes are finished.
- `cluster scrub` looks up every reference inside a cycle, which delays collection by about 14 h at full scale.
- [Repair](../store/decisions/repair-rate.md#balanced-sources-and-a-window) computes to 4.9 h, without margin, from one run in which fragments of realistic size took only 18 s. On 15 and 16 rented machines
  it sent 51 and 59 MB/s per node, not 75, with p99 at 2.0 and 1.6 times, not 1.25. With three copies it sends 24.
- A join during a repair makes the choice of sources uniform again.
- An [aged cluster](../store/decisions/compaction.md#where-the-aged-cost-is) costs 1.30 times the CPU of a young one with three copies, and about 1.55 with stripes, not 1.25. With stripes its p99 is about 1.6 times.
- A sender that restarts probes its partitions again from their start. The time left omits the narrowing of stripes, and overestimates fragments until the first is restored.
