# An added node revoked the name of an etcd member

Date: 2027-01-09. Commit: 973e411. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** During the revocation of a node, the administrator's file lists its etcd member. After `node add` at that point, every `cluster renew` omitted the member's replacement, without a word.

**Cause.** The new node's bundle had all the administrator's `revoked_credentials`, and a node records its names in etcd for good.

**Fix.** A node's bundle omits the names of etcd members, which nodes never check. `cluster renew` warns of each member that it omits.

**Test.** `test_added_node_does_not_revoke_an_etcd_member_and_renewal_names_one_that_it_omits`.

**Cost.** None. A name that etcd already has is [deleted by hand](../../../docs/security.md#revoking-a-credential).
