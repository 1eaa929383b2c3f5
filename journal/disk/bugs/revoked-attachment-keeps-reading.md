# A revoked attachment kept reading

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing recorded requests, and another one testing QEMU.

**Symptom.** A copy that ran across a restore in place silently had parts of two states. After `attach --force`, the former guest read the new host's writes.

**Cause.** Only writes and handshakes checked the fence.

**Fix.** Each read and block status checks before and after its attempt that the attachment is not revoked. A session that only a newer one of its own attachment has fenced still reads.

**Tests.** `RevokedReaderTest`.

**Cost.** Two comparisons per read. A reader under a disk's plain name now fails once a later client writes; it can read `NAME@now`.
