# The timeline omitted a burst of unaligned writes

Date: 2027-01-09. Commit: 31fb436. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** A guest whose partition starts at sector 63 encrypted 1,000 files of 4 KiB that were not adjacent. `disk timeline` listed only a later burst, and so suggested a state with the encrypted files.

**Cause.** The fold computed the compressibility of a write from the whole blocks that it touches, so the former bytes of its neighbours counted as written.

**Fix.** For a partly covered block, the fold compresses the written bytes alone, and divides by the length of the write.

**Rejected.** Charging a write with the stored size of its blocks, up to its length: most small writes of text would count as incompressible.

**Test.** `CompressedPercentOfAnUnalignedWriteCoversOnlyItsBytes` in `tests/disk`.

**Cost.** One more compression of under 4 KiB for each partly covered block, on the event loop; not measured. It first [listed sectors of prose as a burst](timeline-lists-text-sectors.md).
Entries that are already folded keep their values.
