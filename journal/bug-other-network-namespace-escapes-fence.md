# An idle QEMU in another network namespace escapes its fence (open)

**Found** by a model testing d9d20c9; earlier commits do the same. A QEMU under `unshare --net` lost its connection, added and removed a read-only node, and then overwrote a forced restore.

**Cause.** `sock_diag` shows only the sockets of the gateway's network namespace. An unknown socket counts as closed, so [the added node is taken for the return](bug-new-node-takes-writer-attachment.md).

**Tried.** Counting an unknown socket as open. No connection of such a process then ever counts as a return. With real QEMUs that had one node and had reconnected once, a disk that was unplugged, restored or written elsewhere,
and plugged in again got `EPERM` until the QEMU exited, and one that had only been read needed `--force` after its unplug. Six of nine plain cases failed so, and none does without the change, which was not kept.

**Left to try.** The gateway could shut down only its output and keep its end of a lost connection, which reports the client's close in any namespace. That covers `disk reconnect`, but not the loss of the gateway with its keeper.

**Test.** Expected to fail: `test_idle_qemu_in_another_network_namespace_keeps_its_fence`.
