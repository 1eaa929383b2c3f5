# A command or gateway trusts a node that only other nodes have revoked

Date: 2027-01-09. Commit: e6769ae. Status: fixed.

**Found by** a model reading the code, and reproduced with a command on real processes. With `node-5` in the `revoked_credentials` of node 1, the other nodes refused node 5, but `disk list` took its answer.

**Cause.** Only nodes read the revoked names from etcd. A command or gateway has no access to etcd, and checks servers against its own configuration.

**Fix.** None. A process that reaches only the revoked node has no other source than its own files, which is why the procedure for revoking a node adds the name to them.
Saving the names that other nodes report would protect a process that has reached one since the revocation. It needs a new NBD option for gateways, writable state for commands,
and a way to undo the names that a compromised node reports.

**Test.** Expected to fail: `test_command_refuses_a_node_that_another_node_has_revoked`.

**Cost.** None.

## The fix

Every server now reports the revoked nodes in a private extension of each TLS 1.3 handshake. A command or gateway refuses a node once two others have reported it, fails its open connections to that node,
and saves the name in `revoked-nodes`. It makes three handshakes at its start, and three more about every minute.

| option | verdict |
|---|---|
| A list that the authority signs | One report would suffice. But a name is revoked in a node's configuration, where the authority's key must not be, so the documented procedure would protect nobody. |
| A field in the admin hello, and a new NBD option | Two protocols to change, and a command hears only the node that it then uses. |
| Believe one report | The revoked node would report all others, and be the only one left. |
| Use a node only while another vouches for it | It closes the remaining case, but a gateway or `cluster status` that reaches one node would stop working. |
| Two reports, in the handshake | Chosen. It covers every port, and older peers ignore the extension. |

Nodes take no reports, since undoing a revocation by a rolling restart would otherwise never end.

**Limit.** A process that has not reached two other nodes since the revocation trusts that node. Only short-lived certificates would end that. Two hostile nodes can make a process refuse the others until its file is deleted.

**Tests.** `ClientRefusesANodeOnceTwoOthersHaveReportedIt`. The test above expected a refusal from a command that had reached no node since the revocation, which is that limit.
It now lets a command and a gateway learn first, and checks the alert that an impersonator of the node gets.

**Cost.** Three TLS handshakes per command on a secured cluster, and up to 0.5 s if fewer than three servers respond.
