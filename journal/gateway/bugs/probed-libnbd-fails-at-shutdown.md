# libnbd failed at its shutdown after another client had connected

Date: 2027-01-10. Commit: f2a88ea. Status: fixed.

**Found by** a model that ran the stock tools on every route. `nbdcopy` to or from a shared disk on a gateway's TCP port failed with "server disconnected unexpectedly", and left a lost session.
So did `nbd_shutdown` on any idle TCP connection after another had opened from its origin. Neither failed with de1f7e8.

**Cause.** A handshake probes the origin's open connections with a byte of their next reply. Formerly only a pending write was probed, so a reply always followed. After `NBD_CMD_DISC` the stream now ended within a reply's header.
QEMU does not read after its disconnect, and the tests' client reads to the end without parsing.

**Fix.** If bytes were sent ahead, the server completes them as a successful reply to `NBD_CMD_DISC`. The specification has no such reply, but no valid stream can follow those bytes, and libnbd keeps the command in flight and accepts one.
Sparing shared disks the probe, as the nodes do, would have fixed only `nbdcopy`.

**Test.** `test_libnbd_shuts_down_after_it_was_probed_while_idle`, with simple and structured replies, at the owner, a relay and a gateway.
