# A revoked administrator could force a recovery

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing recoveries and upgrades.

**How it showed.** After the loss of etcd and a restart of the nodes, the revoked credential sealed them and rebuilt etcd. By reading, the metrics port answered it too, open connections lasted until each node restarted, and a forced recovery could revive a name.

**Cause.** Only etcd had the other nodes' names, and only handshakes and two handlers checked them.

**Fix.** Each node saves the names, and loads them before a port opens. Until it has read etcd it also asks its peers, and a coordinator checks its caller against every node's names. The TLS socket checks accepted connections, which replaces the handlers' check.
etcd's lists replace the saved names, so a revocation can still be undone. But names that were saved under an earlier recovery count are published again.

**Tests.** `RevokedCredentialsTest` and `test_revocation_without_etcd.py`.

**Cost.** A file per directory, and one RPC method. A node that was stopped during an undo, and returns after a recovery, revokes the name again. A node that has missed a revocation answers it until it reaches etcd or a peer. A removed node keeps its access to etcd until that authority is replaced.
