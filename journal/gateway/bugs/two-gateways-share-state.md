# A gateway unpins the readers of another with the same address

Date: 2027-01-09. Commit: 397fc69. Status: fixed.

**Found** by a model testing 74814b8. Two gateways in different network namespaces had one TCP address and state directory. A client of the first read a past state, and got `EIO` after the disk's purge and a collection.

**Cause.** Both use the same subdirectory. The second found files for which its keeper had no connection, and detached them.

**Fix.** The attachment file names its gateway's network namespace, and a gateway ignores the files of another that name no process. A lock was rejected, since it is free while the first gateway restarts.

**Test.** `test_gateway_of_another_network_namespace_does_not_unpin_the_readers_of_its_address`.

**Cost.** One field. A TCP gateway that restarts in a new network namespace leaves the pins of its former readers, as one in a new PID namespace does.
