# A missing or truncated pack went unreported

Date: 2027-01-09. Commit: a6d178c. Status: fixed.

**Found by** a model testing the store with real processes.

**Symptom.** A node was stopped, one closed pack was deleted or cut to 4 KiB, and the node was started. It logged nothing and the health
returned to `ok`. After two more nodes were wiped, 14 of 96 reads returned `EIO`.

**Cause.** A start noticed only packs that a saved table listed, and only their existence. The table was saved by a sweep, a compaction or an
index flush, so a gigabyte of closed packs could be in none. The write mark covers only the newest pack.

**Fix.** The file `list-0` names every pack with live objects, and its length. It is saved before a write mark is published whenever the packs have
changed, and before a compaction deletes packs. etcd holds the list's random token beside the mark. A start measures every pack, and reports
one that is missing or short, a list without the token, and a pack that has fewer objects than the mark says.

Rejected: saving the table at each close, which misses a rollback of the table's directory and the loss of table and pack together; and taking a pack without a
footer for damaged, since a restart or a full device leaves one too.

**Test.** `LostPackTest` in `tests/store_cluster`. The cluster simulation also deletes and truncates store files.

**Cost.** One small file and two syncs per publication of a new write mark, and an open of every pack at a start; neither is measured.
If the list is lost, or [cannot be saved](../../node/bugs/full-device-loses-pack-list.md), the next start compares all partitions. `WriteMarkRecord` has a new optional field.
