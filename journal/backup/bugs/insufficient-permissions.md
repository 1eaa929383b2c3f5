# The documented permissions never deleted an expired object

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** On MinIO every deletion got 403, first after 39 days.

**Cause.** MinIO requires `s3:DeleteObject` for a version too, and the tests used the root user.

**Fix.** The page lists it, and a test reads the permissions from the page. `init` deletes its probe, and also refuses a server that ignores the headers of object lock.

**Test.** `test_documented_permissions_suffice_and_init_checks_the_deletion`, `InitializationRefusesAServerThatLocksOrDeletesNothing`.

**Cost.** One locked byte per shard.
