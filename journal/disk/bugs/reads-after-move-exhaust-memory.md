# Small reads after a change of owner took gigabytes

Date: 2027-01-09. Commit: c6ca464. Status: fixed.

**Found by** a model testing the log.

**Symptom.** 48 reads of 4 KiB within one unfolded 32 MiB write made five nodes grow by 3.6 GiB. One read did the same if later writes had split the large one.

**Cause.** Every patch of every read fetched the whole recovered payload for itself.

**Fix.** A payload has one fetch, which belongs to the disk. A fetch that its first reader owned was rejected, since reconnecting would cancel and repeat it.
The same case takes 212 MiB over five nodes.

**Test.** `test_reads_after_a_move_fetch_a_large_write_once`, with 512 reads under a cap on memory.

**Cost.** Not measured.
