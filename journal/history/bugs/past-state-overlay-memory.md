# Idle connections to past states took a node's memory without bound

Date: 2027-01-09. Commit: e933ad0. Status: fixed.

**Found by** a model testing the clients.

**How it showed.** A `client` credential opened 600 idle connections to one state 47,000 block updates after its checkpoint, and the node grew by 950 MiB.
The permitted 16,384 connections would have taken 25 GiB.

**Cause.** Each attachment replayed the entries since the checkpoint into a private overlay. Nothing shared or counted the overlays.

**Fix.** `SnapshotMapLoader` shares an overlay between all attachments of a state on one thread, whichever head they have pinned. Distinct overlays count against 256 MiB per thread.
Beyond that a state is refused as unavailable, so a gateway tries the other nodes, and waits. Each disk may have two overlays regardless, so no tenant locks another out.
At most four states of a disk load at once, which bounds the memory of simultaneous handshakes and of `NBD_OPT_INFO`.

**Rejected.** Sharing by head, since every fold makes a new one. Evicting the overlays of idle attachments, since a client can keep all of them busy.

**Tests.** `SnapshotMapLoaderTest` in `tests/disk`.

**Cost.** Distinct states beyond the limit wait or are refused; it holds about 100 of the largest per thread. Each opening still replays the entries.
