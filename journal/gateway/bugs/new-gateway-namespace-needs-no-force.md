# A new network namespace of the gateway ends the need for `--force`

Date: 2027-01-09. Commit: 397fc69. Status: fixed.

**Found** by a model testing 85bf1f0, which caused it. After `disk reconnect`, the gateway restarted in a new network namespace, and a restore under the idle QEMU needed no `--force`. The QEMU was fenced.

**Cause.** `sock_diag` gives the same error for a closed socket and for one of another namespace, such as the former gateway's [proxy](other-network-namespace-escapes-fence.md).

**Fix.** The attachment file names its gateway's namespace. A gateway of another one treats the recorded sockets as unknown.

**Test.** `test_restore_needs_force_after_the_gateway_has_changed_its_network_namespace`.

**Cost.** One field. Speed was not measured.
