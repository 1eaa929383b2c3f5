# An unreadable `identity` file of a data directory stopped every start

Date: 2027-01-09. Commit: 7293721. Status: fixed.

**Found by** a model reviewing the store.

**Symptom.** One unreadable sector in that file kept the whole node down, although its other devices worked.

**Cause.** The probe that excludes failed devices only wrote.

**Fix.** It reads the file too. If the node cannot do without that device, the start is refused, and the error says that the file can be deleted.
Rejected: rewriting it, since only that file shows which node the directory belongs to.

**Test.** `DataDirectoryTest.UnreadableIdentityExcludesTheDeviceAndNamesTheRemedy`.

**Cost.** The device's data is rebuilt, unless the operator deletes the file and restarts the node.
