# A returning reader of a deleted image got no reply

Date: 2027-01-09. Commit: 80e0e52. Status: fixed.

**Found** by a model testing [an earlier fix](../../security/bugs/expired-credential-fails-reader.md). Behind a gateway with a client credential, a QEMU reconnected to a deleted image, and its read was still pending after 40 s.

**Cause.** For a client credential a deleted name is not granted. The gateway refused that handshake as it does for an expired credential, and QEMU repeated it.

**Fix.** A missing grant fails the reader's requests with `EIO`. Both refusals are `NBD_REP_ERR_POLICY`, so the gateway matches the message, which older nodes send too.

**Test.** `test_reader_that_returns_to_a_deleted_image_under_a_client_credential_fails`.

**Cost.** Such a reader does not continue after `image undelete` or a new grant. It must close the image and open it again.
