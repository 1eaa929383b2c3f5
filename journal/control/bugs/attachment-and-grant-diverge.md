# An attachment and its grant diverged

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the HTTP API, and another one testing QEMU.

**Symptom.** An attach that overlapped the same host's detach succeeded without a grant. If the node was killed during a detach, the former host kept reading and writing.

**Cause.** The command changed the grant in a second transaction, and decided from a read that nothing compared.

**Fix.** The owner's transaction compares the grant, and adds it, or removes it and writes its `GrantRevocation`. The two steps remain in `compat/` for owners of an earlier release.

**Tests.** `AttachmentGrantTest`, which checks the invariant after every event, with concurrent commands and a killed owner.

**Cost.** One transaction less. An attach has this from cluster version 4 on, and a detach once its owner is upgraded.
