# On a history of days, the timeline omitted the attack's first burst

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing restores and history. After 70 h, a burst of 2 MiB that preceded a larger one by 40 s was not listed, so the suggested state had its ciphertext.

**Cause.** Only compressible buckets of the first pass were subdivided. In the others, the start was the suffix with the largest excess of incompressible bytes.

**Fix.** Every time with writes is read at 0.25 s, and grouped as it arrives. A burst starts at its first incompressible write.

**Test.** `EncryptionBurstTest.FindsTheFirstWriteOfEveryBurstWhateverTheLengthOfTheHistory`, with random histories of a minute and of days.

**Cost.** The entries of incompressible periods are now read too, as those of all others were. Not measured on a real history of 72 h.
