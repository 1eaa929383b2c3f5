# The timeline listed sectors of prose as a burst

Date: 2027-01-09. Commit: d6f66ab. Status: fixed.

**Found by** a model testing [the fix for unaligned bursts](timeline-misses-unaligned-burst.md), which caused it.

**How it showed.** 128 KiB of prose in writes of 512 bytes was a burst, so the recovery procedure selected a state before those writes.

**Cause.** LZ4 finds too few matches in 512 bytes of prose to save an eighth.

**Fix.** A part of a block under 1 KiB that LZ4 cannot compress counts with the bits that its alphabet needs, if that alphabet is at most half as large as random bytes can have.

**Test.** `SectorOfTextWithoutRepetitionsIsCompressible` in `tests/disk`.

**Cost.** One more pass over such a part; not measured. Ciphertext that is encoded as text and written in pieces under 1 KiB is no burst.
