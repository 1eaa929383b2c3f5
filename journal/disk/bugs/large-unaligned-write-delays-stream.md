# A large unaligned write delays the other disks of its stream

Date: 2027-01-10. Commit: ad20f02. Status: fixed.

**Symptom (KI-73).** Only aligned writes bypassed the log. An unaligned one was a single entry of up to 32 MiB, which the server thread coded and sent in one step, and batches are acknowledged in order.

| option | |
|---|---|
| Three entries: the head, the whole blocks and the tail | A restore could then select part of a write. |
| One entry with hashes, and the bytes of both edges | Reads, the fold and stored entries would each need a third kind of payload. |
| **Pad the write with zeros to whole blocks, and store those** | Chosen. Reads already take parts of a reference's blocks, and the fold already merges stored blocks into partial ones, for a replay. |

**Fix.** From cluster version 3 on, a reference names every block that its write touches. A worker thread makes the padded copy.

**Costs.** The fold reads the two padded blocks back, and they remain as garbage until a collection: 0.8% of a write of 1 MiB. If one of them is lost before the fold, the disk is skipped, as for any partial write to a lost block.
The latency of the neighbours was not measured.

**Tests.** `LargeUnalignedWriteBypassesTheLog`, `UnalignedWritesKeepTheBytesAroundThem`, `UnalignedWriteTakesTheLogBeforeVersion3`. The simulator's clients reach the path from 4 KiB on.
