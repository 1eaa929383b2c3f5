# Nodes accept an etcd that was restored from an older snapshot

Date: 2027-01-10. Commit: de1f7e8. Status: fixed.

Restoring a snapshot is etcd's usual recovery. After it, the nodes started normally, and the health was `ok`. Disks lacked acknowledged writes, deleted disks and
revoked grants returned, and log nodes dropped the batches of streams that the snapshot lacked. A collection then swept the newer blocks, so that even a return
to etcd's newest data left disks unreadable.

The only check was that the node's identity key exists, which tells another cluster's etcd or an empty one from the right one, but not an older state of it.
The fix is the [rollback check](../decisions/rollback-check.md). `EtcdRollbackTest` and `tests/cluster/test_etcd_rollback.py` cover it.
