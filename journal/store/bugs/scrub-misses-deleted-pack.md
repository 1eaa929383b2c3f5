# A scrub passed although a pack's file was deleted

Date: 2027-01-09. Commit: a6d178c. Status: fixed.

**Found by** a model testing the store with real processes.

**Symptom.** After a pack of a running node was deleted, `cluster scrub` found nothing and the health was `ok`. A restart and two wiped nodes then lost 325 objects.

**Cause.** The scrub read the unlinked file through a cached descriptor.

**Fix.** The scrub opens each pack by name. If the missing one is being appended to, it is closed first. Copies whose hashes are unknown now count
in `corrupt_copies` too.

**Test.** `UnreadableFileTest.ScrubFindsThatTheFileOfAnOpenDescriptorIsDeleted`.

**Cost.** One open per pack and scrub. The objects are refilled from other nodes, and not copied out of the old descriptor.
