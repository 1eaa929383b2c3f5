# The timeline omitted small bursts that straddled two buckets

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing restores and history. Of 12 bursts of 64 KiB beside compressible writes, it listed 7 or 8.

**Cause.** The minimum size applied to each bucket alone.

**Fix.** It applies to all buckets that can hold writes within 0.25 s of each other. That alone listed only 4: bursts 1.2 s apart were merged when the gap was measured between buckets. A bucket now has the times of its first and last incompressible write.

**Test.** `EncryptionBurstTest.FindsTheFirstWriteOfEveryBurstWhateverTheLengthOfTheHistory`.

**Cost.** 64 KiB within up to 0.5 s can count as a burst too. `TimelineBucket` has two new fields.
