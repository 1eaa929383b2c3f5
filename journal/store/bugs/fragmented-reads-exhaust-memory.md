# Small reads of a fragmented write took gigabytes

Date: 2027-01-09. Commit: c6ca464. Status: fixed.

**Found by** a model testing the log.

**Symptom.** After 4,000 one-byte writes into a compressed write, 128 reads of 12 KiB made the owner grow by 2 GiB, and delayed another disk for 3.6 s.

**Cause.** Each patch decompressed a block and kept it. Even without that, a read's patches can take a hundred times its length. By the code, a slice in an
unread reply also kept a whole payload allocated, and a fold loaded every referenced version of a block that is written in part.

**Fix.** Patches are copied, and neighbouring ones share a decompression. A disk serves one read with more than eight patches per block at a time, and joins its
pieces. A fold loads only the last version before each partial write. The same case takes 2 MiB.

**Test.** `test_reads_of_a_fragmented_write_stay_under_memory_cap`, with 2,048 reads, and `LoadsOnlyTheReferencedBlocksThatArePatched`.

**Cost.** A copy of the unfolded bytes that are read, and a second search of the patches; not measured.
