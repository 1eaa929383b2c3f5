# An undeletion or a replay left a VM without a valid named attachment

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the Cinder driver.

**Symptom.** A stopped server could not start after its disk was deleted and undeleted, or replayed onto, even after a restore in place.

**Cause.** Both revoke every attachment, but only a restore created successors, and only of valid ones.

**Fix.** A replay and an undeletion create them too. The deletion records which attachments were valid, so a migration's source gets none.

**Tests.** `ReplayAndUndeletionReplaceOnlyTheValidOnes`, `test_stopped_server_has_a_valid_attachment_after_an_undeletion`.

**Cost.** The undeletion of a disk with named attachments reads its head.
