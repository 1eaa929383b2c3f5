# A connection that opened during a restore was not fenced

Date: 2027-01-09. Commit: f86f306. Status: fixed.

**Found by** a model testing history commands.

**Symptom.** Clients connected and read during `disk restore --in-place --force`. After 6 to 16 of 20 restores, one that had read the former state overwrote the restored one.

**Cause.** A restore or replay chooses its fence, then stores the head and commits. Meanwhile the owner gave out higher attachment ids and served the former state.

**Fix.** A new attachment waits while an operation holds the disk's writes back. Resumptions do not wait, since their ids are below the fence.

**Rejected.** Raising the fence when the head is installed: that fence is not in the head, so a takeover would lift it.

**Test.** `RestoreFencesAnAttachmentThatOpensWhileItCommits`.

**Cost.** A handshake waits for the last fold and the commit of a restore, replay step, resize or release. Not measured.
