# A command or gateway trusts a node that only other nodes have revoked

Date: 2027-01-09. Commit: e6769ae. Status: open.

**Found by** a model reading the code, and reproduced with a command on real processes. With `node-5` in the `revoked_credentials` of node 1, the other nodes refused node 5, but `disk list` took its answer.

**Cause.** Only nodes read the revoked names from etcd. A command or gateway has no access to etcd, and checks servers against its own configuration.

**Fix.** None. A process that reaches only the revoked node has no other source than its own files, which is why the procedure for revoking a node adds the name to them.
Saving the names that other nodes report would protect a process that has reached one since the revocation. It needs a new NBD option for gateways, writable state for commands,
and a way to undo the names that a compromised node reports.

**Test.** Expected to fail: `test_command_refuses_a_node_that_another_node_has_revoked`.

**Cost.** None.
