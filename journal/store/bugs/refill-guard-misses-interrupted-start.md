# A third empty directory was accepted after an interrupted start

Date: 2027-01-09. Commit: 8e42bcf. Status: fixed.

**Found by** a model reading [its own guard](../../node/bugs/compaction-onto-empty-directories.md), and reproduced in the simulator.

**Symptom.** A node had several directories, and one was replaced. Its first start ended after opening the store, for example while it waited for etcd. The next start was neither counted nor refused.

**Cause.** Opening the store gives the empty directory an identity, and only that process knew that it had been empty.

**Fix.** Before it writes any identity, the store creates `replacement-0` in each such directory. The guard deletes it once it has admitted the store.
The flag is in the empty directory, so a node that returns to its former one is not refused.

**Test.** `ReplacedDirectoryCountsAfterAStartThatOnlyOpenedTheStore`. `DirectoryThatIsAddedToSeveralNeedsNoConfirmationAfterAReplacement` shows that the flag is deleted.

**Cost.** A new file, which older releases ignore, and one listing per directory at the start of a node that has several.
