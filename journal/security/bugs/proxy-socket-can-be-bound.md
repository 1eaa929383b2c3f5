# A client can bind a name in the gateway's network namespace

Date: 2027-01-09. Commit: 397fc69. Status: fixed.

**Found** by a model testing 85bf1f0, which caused it. A client in another network namespace received the [proxy socket](../../gateway/bugs/other-network-namespace-escapes-fence.md), and bound an abstract name of its choice with it.

**Cause.** The proxy belongs to the gateway's namespace, and was unbound.

**Fix.** The gateway first binds it to a name that the kernel chooses. A socket is bound and connected only once.

**Test.** `test_client_in_another_network_namespace_cannot_bind_a_name_in_that_of_the_gateway`.

**Cost.** One system call per proxy.
