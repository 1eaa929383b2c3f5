# A 403 for a missing pack stopped the indexes

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** Every index failed, and the disk was not saved again.

**Cause.** Only a 404 dropped the cached version id.

**Fix.** After any refusal the key is listed again, and a version that is not listed is missing.

**Test.** `SavesAMissingMapAgainIfTheServerForbidsItsRead`.

**Cost.** None.
