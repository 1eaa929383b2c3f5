# A read did not report an unreadable fragment

Date: 2027-01-09. Commit: a6d178c. Status: fixed.

**Found by** a model testing stripes with real processes.

**Symptom.** Three packs of a running node were truncated. Reads decoded 15 MB from other fragments, no damage was reported, and the health stayed `ok`.
After two more losses, 36 of 64 reads failed.

**Cause.** A range of a fragment is read without verification, and that path skipped a failed or short read. A direct read from a server's loop returned the short bytes.

**Fix.** Either failure leads to a verified read of the whole record on the store's loop, which reports the loss, so that the fragment is decoded again.

**Test.** `UnreadableFileTest.FailedReadOfARangeReportsItsRecord`.

**Cost.** The first failed read of a fragment also reads its whole record.
