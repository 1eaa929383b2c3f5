# The return to a newer directory went unreported

Date: 2027-01-09. Commit: a6d178c. Status: fixed.

**Found by** a model testing the store with real processes.

**Symptom.** A node ran for a minute on an old copy of its directory, was refilled, and was then started on the newer copy again. It reported no loss
although it lacked that minute's objects. From health `ok`, two wiped nodes then lost 16 of 16 MiB.

**Cause.** Both copies have the same store id, and the first rollback had lowered the published write mark below that of the newer copy.

**Fix.** Each start replaces the token of the [pack list](missing-pack-unreported.md), so the two histories have different ones. A list keeps the published token
until the new one is in etcd, but never acquires one that it lacked: a crash before the loss is published would hide it. A store without the token also
distrusts its marks of puts for that epoch.

Rejected: a new store id after each loss, which discards the index, the tables and the marks.

**Test.** `LostPackTest.ReturnToADirectoryWithNewerPacksIsRefilled`.

**Cost.** Two syncs at each start.
