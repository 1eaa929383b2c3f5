# `disk timeline` missed short bursts in long ranges

Date: 2027-01-09. Commit: 83a367a. Status: fixed.

**Found** by the model that wrote the command, which documented it as a limit.

**Cause.** The search used at most 2,048 buckets, of two minutes each in 72 h, and other writes outweighed a burst within one.

**Fix.** Every bucket with writes that is not a burst itself is read again in steps of 0.25 s. A range that ends within the folded history needs no fold, so these queries do not wait for the owner.

**Test.** `EncryptionBurstTest.FindsABurstOfOneSecondInThreeDays`.

**Cost.** One query per 512 s with writes, so up to 500 for 72 h, which read each chunk of the range. Not measured on a real history of that length.
