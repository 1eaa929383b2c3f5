# vhost-user-blk in the gateway

Date: 2027-01-10. Commit: f26de37. Status: current.

**Problem.** Over NBD, a guest's request passes QEMU's block layer and a Unix socket in each direction. In a profile of `mixed`, that socket took 38 of the gateway's 147 µs per request, and QEMU's share comes on top.
The rest of the gateway is near its floor: 69% of its time is the kernel's, for two wake-ups and one TCP send per request.

## Decisions

| question | chosen | rejected |
|---|---|---|
| How is a write applied once across a crash? | The inflight region has the session and a number per head descriptor. The next gateway resumes that session, as it does for a kept NBD connection. | The keeper could hold the connection, and QEMU would notice nothing. But it would also have to hold up to 776 descriptors per device, and a message that a crash has cut in two. The price of reconnecting is a pause of up to 1 s. |
| Is the payload copied? | No. It is encrypted from the guest's memory, and the node hashes its own copy. The tag of a TLS record covers the ciphertext, so a guest that changes its buffer changes only its own write. | A copy of a 32 MiB request, which firmware can send, would stop every other disk of the gateway for milliseconds, and would need a bound on memory. |
| What if the memory table changes under a request? | Tables are immutable, and a request keeps its own. | Translating at each use could fail in the middle of a frame, which cannot be withdrawn. |
| More than 8 regions? | Not offered. | `CONFIGURE_MEM_SLOTS` changes a region by removing and adding it, and a request in between would look malformed. |
| What does a full cluster do? | The write waits, and is retried every second under a new number. | An I/O error makes ext4 read-only, and QEMU's `werror=enospc` never sees the request. |
| What does a malformed ring do? | Its queue stops until a reset. | Closing the connection makes QEMU reconnect in a loop. |
| Does the device offer a flush? | Yes. It completes in the gateway, and tells it that the guest waits for its writes, which then skip the tick. | |
| Where does the queue continue? | At the used index plus the count of numbered heads. `SET_VRING_BASE` is ignored, since after a crash QEMU knows only the used index. | |
| When does the session end? | At the end of the connection, if no request is incomplete. Otherwise it stays until the process exits. vhost-user has no equivalent of `NBD_CMD_DISC`. | |

QEMU 7.2 starts the queues before it sets the dirty log, and discards that log when it stops the device. So the device forgets the log with its last queue, and takes no request while logging is on without one.

An independent tester found that the first version **hung QEMU for good** if the gateway restarted while the VM was paused, or was the destination of a migration. QEMU 7.2 removes its event handler when the connection of a stopped device ends
(its commit 6eaf0e6, of May 2024, fixes that). It reconnects, skips the negotiation, and awaits an acknowledgement that the gateway had not agreed to. The gateway now always acknowledges, which cures the hang but not the rest (KI-84).
Closing such a connection, so that QEMU would start afresh, failed: the handler never returns.

KI-84 is fixed by never letting QEMU see the end of a stopped device's connection. The keeper holds it, and the next gateway continues it, since QEMU sends the features, memory, queues and inflight region again at each start.
Only the back end's channel is lost, so `disk reconnect` closes such a connection once the device runs. The keeper drops a running device's connection at once: if it held that too, a pause during the outage would block the monitor and then fail in the same way.
A gateway that is killed within the few messages of a start or stop can still trigger QEMU's bug. The first test hung in one of two runs on a loaded machine, probably for that reason.

A later hang had another cause: if the keeper replied at once, its client's constructor passed on the connection before the vhost-user server existed. Two more races were found by reading, and fixed without a test.
A late wake-up could leave a stopped device recorded as running. And a killed gateway's vhost-user listener could outlast its NBD listener, so that the next gateway could not listen.

## Cost

One disk of a plaintext five-node cluster, on eight reserved cores of a busy VM. The driver of the tests alternated with `qemu-img bench` over NBD, three runs each, on 16 MiB. Cells are µs of CPU time per request, in the order of the runs.
No guest ran, so neither side includes its driver or its exits. QEMU's time is that of its block layer and NBD client, without its virtio device.

| | vhost-user: gateway | NBD: gateway | NBD: QEMU | ratio of the medians |
|---|---|---|---|---|
| 4 KiB reads at depth 1 | 94, 146, 69 | 110, 124, 83 | 76, 85, 57 | 0.51 |
| 4 KiB writes at depth 1, for which the gateway polls | 169, 135, 370 | 208, 116, 343 | 192, 91, 38 | 0.44 |
| 4 KiB reads at depth 16 | 22, 11, 8 | 24, 10, 6 | 25, 13, 9 | 0.48 |
| 256 KiB reads at depth 4 | 102, 61, 55 | 169, 92, 150 | 105, 65, 95 | 0.25 |

The gain for small requests is QEMU's share. The gateway's own time did not fall beyond the noise, since a kick and an interrupt are wake-ups, as the socket's were. The latencies followed the machine's load, and show nothing.

## Tests

- A driver in Python keeps 24 requests pending on three queues through 20 kills of the gateway and one of the owner. The disk's last sequence equals the number of writes.
- A Linux guest under QEMU 7.2 outlasts three kills and a takeover, sees its disk grow, and trims.
- **Live migration,** by hand, under software emulation, with a guest that drops its caches, copies and verifies files in a loop: with 256 MiB of memory the guest ended after the second of two migrations.
  With 262,152 KiB, ten of ten migrations between two gateways passed, with 58 verifications. The guess behind that size is that QEMU's emulation loses dirty pages on its path for sizes that are multiples of 64 pages;
  an earlier experiment had lost one of six migrations with plain virtio-blk too. That was not proved, so the suite compares the dirty log with the changed pages instead.
- Never run: KVM, libvirt's XML, huge pages, and any QEMU but 7.2.
