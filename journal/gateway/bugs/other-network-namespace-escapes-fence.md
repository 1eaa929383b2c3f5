# An idle QEMU in another network namespace escapes its fence (open after a crash)

Date: 2027-01-09. Commit: 1c92ad5. Status: fixed.

**Found** by a model testing d9d20c9; earlier commits do the same. A QEMU under `unshare --net` lost its connection, added and removed a read-only node, and then overwrote a forced restore.

**Cause.** `sock_diag` shows only the sockets of the gateway's network namespace. An unknown socket counts as closed, so [the added node is taken for the return](new-node-takes-writer-attachment.md).

**Fix, for `disk reconnect`.** The gateway creates a socket in its own namespace, sends it to the client with one last byte, and records it in place of the client's. An idle QEMU reads nothing, so that proxy is open until QEMU closes
its socket, also across gateways. The byte is sent only between two replies, and after the session is marked as ended, so it cannot become part of a reply. A kill before the file's write leaves the former behaviour.

| rejected | why |
|---|---|
| Counting an unknown socket as open | Built. No connection then counts as a return. With real QEMUs, six of nine plain cases of unplugging and plugging in failed until the QEMU exited, or needed `--force`. |
| Keeping the gateway's end of the lost connection | By reading: the gateway must drain it, and the next gateway must get it from a keeper, which may be of an older release. |
| `/proc/PID/net/unix` | It does not show peers, so it cannot tell which socket is the lost one. |

**Still open.** A gateway that dies with its keeper sends no proxy. The retry timeout covers the first 20 s of the next gateway, and so a QEMU with a pending request, but not an idle one.
`setns` would allow the query in the client's namespace, but needs `CAP_SYS_ADMIN`, which the gateway's unit does not have.

**Tests.** `test_idle_qemu_in_another_network_namespace_keeps_its_fence`, `test_qemu_in_another_network_namespace_keeps_its_fence_across_gateways`, `test_qemu_in_another_network_namespace_plugs_in_a_restored_disk`.
Expected to fail: `test_idle_qemu_in_another_network_namespace_keeps_its_fence_after_a_crash`.
Four busy `qemu-io` processes in such namespaces had no error or wrong read in 284 reconnections beside restarts.

**Cost.** Such a client sees one byte of a reply before the end of the stream. It now has the refusals of [a missing connection](late-node-escapes-fence.md) like any other. One more rewrite of the attachment file. Speed was not measured.

**Fixed** by [attachments](../decisions/attachments.md). The gateway no longer inspects the client's socket. Test: `test_idle_qemu_in_another_network_namespace_keeps_its_fence_after_a_crash`.
