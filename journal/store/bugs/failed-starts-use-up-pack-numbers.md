# Failed starts used up the pack numbers

Date: 2027-01-09. Commit: 022e25e. Status: fixed.

**Found by** a model reviewing the store's fixes.

**Symptom.** A directory was added to a node whose second device was full. After about 770 failed starts the node refused to start even with space: it "has used all pack numbers".

**Cause.** Each start saved a raised first pack number in the first identity and failed on the second, so the next start raised it again.

**Fix.** A changed set first saves, in every directory, an identity with the old number and a directory count of zero, which matches no set. Only then does it save the raised number.

Rejected: reusing the raised number, since an absent directory may have packs in that range.

**Test.** `LocalStoreTest.FailedStartsUseUpNoPackNumbers`.

**Cost.** One more synchronous write per directory when the set changes. Not measured. A start that fails only in the second step still skips a range.
