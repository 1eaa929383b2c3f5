# An expired gateway credential failed a returning reader for good

Date: 2027-01-09. Commit: 1c92ad5. Status: fixed.

**Found** by a model testing 4cf9e0d, which caused it. A QEMU reconnected to an image after the gateway's certificate had expired. It got `EPERM`, and `EIO` after the gateway's restart with a valid one.

**Cause.** A reader returns as a new attachment, which a node refuses with `kPermissionDenied`. The gateway took that for a failed attachment, as it is for a resumed writer.

**Fix.** Nothing fences a reader, so that code can only concern the credential or the grant. The gateway refuses the handshake, which QEMU repeats.

**Test.** `test_reader_that_returns_under_an_expired_credential_reads_after_its_renewal`.

**Cost.** A reader that returned after its grant was revoked waited for `reconnect-delay` instead of failing, until [a later fix](../../gateway/bugs/reader-of-deleted-image-waits.md).
