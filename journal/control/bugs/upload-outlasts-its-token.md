# An upload completed after its token had been revoked

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model reading the HTTP API.

**Cause.** The token was checked only before the body.

**Fix.** It is checked after each MiB, and before the image is published.

**Test.** `UploadTest.RevokedTokenPublishesNoImage`.

**Cost.** A read of etcd twice a second during an upload. A token that expires during an upload ends it.
