# A gateway could not join an attachment whose first session it had not seen

Date: 2027-01-10. Commit: f2a88ea. Status: fixed.

**Found by** a model that read the code of [attachments](../decisions/attachments.md), and then ran QEMU with two disks.

**Symptoms.**

- A VM with named attachments lost its write order when its gateway ended together with the keeper, or restarted after `disk reconnect`. With one disk's timestamps 0.95 s ahead,
  `group restore --time` had a write to `sys` without the earlier acknowledged write to `wal`, and gave no warning. Plain names kept the order.
- A VM that had reconnected once, and whose gateway then restarted without its origin files, was refused at its next reconnection although nothing had revoked it.
- After the documented replacement of a gateway's credential, a running VM with a named attachment was refused at its next reconnection, since the name belongs to the former credential.

**Cause.** Only the secret of an attachment's first session permitted a join, but the gateway recorded the secret of the first session that it saw. Every session of a named attachment is a joined one.
The refresh took the owner's refusal for a fenced disk, and skipped it. Floors and named attachments were written at the same time, and no test combined them.

**Fix.** A join names the session whose secret it presents, and the record keeps that id. A process that returns to a named attachment joins by that secret before it tries the name.
The replay buffer records whether its attachment is named. Otherwise a kept session without a file would be recorded under the plain name, whose clients could now join it.

| rejected option | reason |
|---|---|
| Read a named attachment's floor by its export name | It fixes only the first symptom. |
| One secret for all sessions of an attachment | The secret would no longer bind a session to its attachment, so a client could resume another's session under its own attachment. |

**Tests.** `RefreshReadsANamedAttachmentThatTheGuestHasNotReopenedYet`, `SecretOfASessionPermitsAJoinUntilTheDetachment`, `test_joined_session_returns_after_its_record_was_deleted`,
`test_plain_name_does_not_join_a_named_session_whose_record_was_deleted`, `test_client_of_a_named_attachment_reconnects_under_the_replacement_credential`.

**Cost.** 8 bytes per join.
