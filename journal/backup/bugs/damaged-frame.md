# One damaged frame made all later points unrestorable

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model following the documents as an operator.

**How it showed.** `verify --full` named the pack, but later points and new disks kept referring to it while every round succeeded.

**Cause.** Expiry finds only missing packs and damaged maps, and nothing recorded what `verify` had found.

**Fix.** `verify` puts a report, for which a writer looks at its start and before each commit. The writer reads the pack, so the report needs no authentication. It then writes an index that treats the pack as lost, drops the uploads that use it, and stops the saved time until the disks are saved again.

**Test.** `SavesThePackAgainThatAVerificationHasFoundDamaged`.

**Cost.** One more listing per commit.
