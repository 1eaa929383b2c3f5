# A gateway on its host's name listened on every interface, and its upgrade hung its clients

Date: 2027-01-09. Commit: d98dc62. Status: fixed.

**Found by** a model reviewing the fix for [Debian's `127.0.1.1` line](../../node/bugs/own-name-is-loopback.md).

**How it showed.** A gateway with `--listen hypervisor-1:10809 --plaintext` was restarted as the new binary. Its clients got neither a reply nor a reset, and
its unauthenticated disks and metrics, which only loopback had reached, were open to the network.

**Cause.** That fix replaced 127.0.1.1 with the wildcard in `Runtime::listen`, and so for every listener. The keeper's name is a hash of the bound address, so
the new gateway did not find the keeper that held the clients.

**Fix.** `Runtime::listen` binds what it is given. Only a node's process asks for the wildcard, through `NodeOptions::listens_on_wildcard`.

**Test.** `test_gateway_whose_name_is_127_0_1_1_listens_only_there`.

**Cost.** None.
