# A live migration reused a leftover attachment, which the source's first write revoked

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the OpenStack drivers.

**Symptom.** After the migration, the guest's writes got `EPERM`.

**Cause.** The driver returned any valid attachment of the host, even one older than the source's.

**Fix.** It reuses only the newest, and otherwise adds another. The first version also reused an older one if one of Cinder's rows had that host, which a model testing it broke with a stale row.

**Tests.** `test_destination_of_a_migration_gets_the_newest_attachment`.

**Cost.** None.
