# A node that was added before a VM's next request took the writer's attachment

Date: 2027-01-09. Commit: 7e24946. Status: fixed.

**Found by** a model testing the gateway with QEMU processes that have two nodes of one disk.

**Symptom.** An idle QEMU lost its connection, and `blockdev-add` of the same disk preceded the guest's next request. The guest's write then overwrote a forced restore, or fenced the new node or a migration's destination.

**Cause.** A single suspended attachment went to the first handshake for good, and the real writer returned as the newest attachment.

**Fix.** One rule for any number of connections. The first handshake resumes the writer's attachment, but only provisionally, until the owner accepts a write on it. Every further connection of the process
names that attachment. The first to write swaps attachments with its holder, or is refused if the attachment has failed. A close does not end it while another connection is open or missing.

**Revised.** If the new node was also removed before the writer returned, the attachment was detached, and the writer returned as the newest. The gateway sees the same bytes as from a writer that reconnects,
reads and is unplugged, and keeping the attachment then was [a bug in plain use](closed-disk-keeps-attachment.md). The sockets differ, though: an idle QEMU keeps its lost socket open, and closes it just before it reconnects.
The gateway now records the client's socket, which `sock_diag` shows even after a crash, and [a connection is missing](late-node-escapes-fence.md) at least while that is open.

**Revised again.** A QEMU with a pending request has closed its socket, and waits up to 16 s between attempts. A node that was added and removed in such a pause still ended the attachment, and a real QEMU then overwrote a forced restore.
A pause follows only a failed attempt, and the gateway knows when one was possible: it has failed a handshake, or finds at its start that a lost socket is already closed. The group then stays unsettled for 20 s, or until its fence is written.
The attachment is still detached at once, and a refusal in that time outlasts it only [if the failed node loses its connection](refusal-outlasts-retry-timeout.md). A timeout after every close was rejected, since it would fail each disk that is unplugged, restored and plugged in again quickly.

**Still open.** The timeout does not cover a node that is added and removed before the first attempt, which follows the close at once, a process that stalls past the timeout, or an added node that writes.
Bytes and sockets are then those of a plain unplug, which `test_process_that_closes_its_connections_without_writing_is_detached` requires to end the fence. [Another network namespace](other-network-namespace-escapes-fence.md) has a longer window after a crash.

**Tests.** `test_new_reader_does_not_take_the_attachment_of_the_only_writer`, `test_new_reader_does_not_take_the_fence_of_the_only_writer`, `test_new_reader_does_not_close_the_attachment_of_a_writer_that_has_returned`,
`test_new_reader_does_not_close_the_attachment_of_a_missing_writer`, `test_open_lost_socket_keeps_the_fence_across_gateways`, `test_qemu_that_waits_to_retry_after_a_crash_keeps_its_fence`,
`test_process_that_waits_to_retry_a_refused_handshake_keeps_its_fence`, `test_fence_of_a_process_that_may_retry_ends_after_the_timeout`. Expected to fail: `test_new_reader_does_not_close_the_attachment_of_a_writer_between_two_attempts`.
`test_process_that_closes_its_connections_without_writing_is_detached` now closes its lost sockets before it returns, as QEMU does. With them open, it demands this bug, and is expected to fail as `test_process_that_reconnects_before_closing_its_lost_sockets_is_detached`.

**Cost.** Three more fields in the attachment file, and two more rewrites of it per reconnection. A swap resumes both attachments.
A reader that returns first to a fenced attachment fails too. During the timeout, a disk whose node has not written since its return is refused if it is unplugged, restored and plugged in again, and the error says to retry after 20 s.
In random histories of real QEMUs that hit none of 256 disks, and 33 of 192 with QEMUs in other network namespaces, all after a crash; every retry succeeded. Speed was not measured.

**Fixed** by [attachments](../decisions/attachments.md). A lost session is permanent, so no later connection accounts for it. Test: `test_connections_of_one_process_return_in_any_order`.
