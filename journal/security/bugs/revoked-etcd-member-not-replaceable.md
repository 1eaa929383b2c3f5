# After the revocation of a host, its etcd member could not be replaced

Date: 2027-01-09. Commit: 5fbd6dd. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** After "Revoking a node" for a host with an etcd member, the replacement of that member exited with "certificate signed by unknown authority". The health stayed `degraded`.

**Cause.** Only `cluster init` issued a member's credential, and the replacement of etcd's authority skipped a revoked one.

**Fix.** Step 3 of the replacement gives a revoked member's directory a new key and a certificate of the new authority. It does not list that directory, so no script copies it to the revoked host.
The procedure keeps the member's name only in the administrator's file, and only until the member is replaced, so later renewals include it again.

**Rejected.** A command that issues the credential under a new name. An operator who later revoked the host again under the usual name would have its key signed by the next authority.

**Test.** `test_etcd_member_of_a_revoked_host_is_replaced_with_a_new_key`.

**Cost.** None.
