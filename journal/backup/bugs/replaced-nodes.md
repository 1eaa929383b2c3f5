# A backup stopped once the nodes of its configuration were replaced

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model following the documents as an operator.

**How it showed.** Every round failed with "none of its 3 nodes responded".

**Cause.** The client knew only the configured addresses.

**Fix.** The listing of heads has the servers' addresses, which the client adds to its own.

**Test.** `test_backup_continues_without_the_nodes_of_its_configuration`.

**Cost.** A restart still needs one configured node.
