# After a recovery, a returning node answered from the former keys

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the operator's procedures.

**How it showed.** A host was frozen while `cluster recover` repaired an etcd from a snapshot. For seconds after its return, `disk export` succeeded through it without a later acknowledged write.

**Cause.** The former prefix stayed intact. A read of keys that were already journaled asks no holder, so only a later fault made the node look for a recovery.

**Fix.** Before it publishes its count, a recovery deletes the nodes' identity keys under every former prefix. Each request requires that key, so the node has no etcd until it has restarted.

**Tests.** `NodeThatHasMissedARecoveryReadsNoFormerKey`.

**Cost.** Two or three requests per former recovery count.
