# After an undeletion or a replay through the API, an OpenStack server cannot start

Date: 2027-01-10. Commit: c9a4ca6. Status: open.

**Found by** a model testing the OpenStack drivers.

**Symptom.** Cinder says `in-use`, and the gateway refuses the name that Nova's lookup gives, also after a restore in place.

**Cause.** Both revoke the named attachments, and only a restore issues new ones, for those that are valid.

**Fix.** None yet. An undeletion and a replay could replace the attachments that they revoke, as a restore does.

**Tests.** `test_stopped_server_has_a_valid_attachment_after_an_undeletion` is expected to fail.

**Cost.** None.
