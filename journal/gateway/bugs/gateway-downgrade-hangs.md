# Going back to an older gateway hung its clients

Date: 2027-01-09. Commit: 6ed798a. Status: fixed.

**Found by** a model reviewing the fix for [shared keepers](gateways-share-keeper.md).

**How it showed.** A gateway on a Unix socket was restarted as the previous release. Its clients got neither a reply nor a reset.

**Cause.** The keeper listened only on its new name, so the older gateway started a second one.

**Fix.** A keeper also listens on the former name. That alone would let a gateway of another mount namespace take it for an older release's keeper, so it holds a
third name as a lock, and a gateway that cannot take the lock ignores the former name. A timeout after which a keeper closes its connections was rejected: it would
also end the clients of a gateway that is only down for long.

**Remaining.** Of several gateways with one path in different mount namespaces, only the first has the former name. Older releases cannot run like that anyway.

**Test.** `test_gateway_of_an_older_release_finds_the_keeper`.

**Cost.** Two more abstract sockets for each keeper.
