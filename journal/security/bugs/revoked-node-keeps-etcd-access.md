# A revoked node kept its access to etcd

Date: 2027-01-09. Commit: 52412f0. Status: fixed.

**Found by** a model reading the documented limits.

**How it showed.** A removed or revoked node's etcd credential stayed valid, and no page said how to end that.

**Cause.** etcd accepts every certificate of its authority.

**Fix.** `cluster renew --replace-etcd-authority` replaces that authority in three steps, each followed by a rolling restart: trust both, sign with the new one,
and trust only the new one. It skips revoked names. `node add` and a plain renewal are refused in between.

**Rejected.** A certificate revocation list names serial numbers. Each renewal changes them while the former certificate stays valid, and no record of those exists.

**Test.** `test_replacing_the_etcd_authority_ends_the_access_of_a_revoked_node`.

**Cost.** Three rolling restarts of etcd and the nodes.
