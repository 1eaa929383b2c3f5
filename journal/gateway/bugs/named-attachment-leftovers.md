# Named attachments left files and grants, and an invented id revoked them

Date: 2027-01-10. Commit: f2a88ea. Status: fixed.

**Found by** a model in the [check of attachments](../../testing/measurements/check-of-attachments.md).

| symptom | cause | fix | test |
|---|---|---|---|
| A gateway on a TCP port kept a file for good for each named attachment that had lost a connection. | A lost session stays recorded until its process exits or its origin is unblocked. Neither happens there. | Such a session is not recorded. The owner still counts it as a writer. | `LostSessionOnATcpPortLeavesAWriterButNoRecord` |
| `disk detach` after `disk delete` failed with "no disk or image is named", so the host kept its grant, also after `undelete`. | Only an owner could detach, and a deleted disk has none. | The command changes a deleted disk's record itself. | `DeletedDiskIsDetached`, `test_named_attachment_grants_the_disk_to_its_host_alone` |
| A client with a grant could resume an even session id, and its write would revoke a valid named attachment. | Even ids are those of former releases, and have no secret. | Such an id is refused if it is newer than a valid named attachment. No real one is. | `InventedIdWithoutASecretCannotRevokeIt` |
| `disk restore-many`, which is also the command that undoes a group's restore, did not print the new export names. | A query per line would have slowed long lists. | The result says which members have named attachments, and only those are queried. | `test_restore_of_a_list_prints_the_successors` |
