# A node that was added before a VM's next request took the writer's attachment

**Found by** a model testing the gateway with QEMU processes that have two nodes of one disk.

**Symptom.** An idle QEMU lost its connection, and `blockdev-add` of the same disk preceded the guest's next request. The guest's write then overwrote a forced restore, or fenced the new node or a migration's destination.

**Cause.** A single suspended attachment went to the first handshake for good, and the real writer returned as the newest attachment.

**Fix.** One rule for any number of connections. The first handshake resumes the writer's attachment, but only provisionally, until the owner accepts a write on it. Every further connection of the process
names that attachment. The first to write swaps attachments with its holder, or is refused if the attachment has failed. A close does not end it while another connection is open or missing.

**Still open.** If the new node is also removed before the writer returns, the attachment is detached and the writer returns as the newest. The gateway sees the same bytes as from a writer that reconnects,
reads and is unplugged, and keeping the attachment then was [a bug in plain use](bug-closed-disk-keeps-attachment.md). An attachment that was already fenced is kept.

**Tests.** `test_new_reader_does_not_take_the_attachment_of_the_only_writer`, `test_new_reader_does_not_take_the_fence_of_the_only_writer`, `test_new_reader_does_not_close_the_attachment_of_a_writer_that_has_returned`.
Expected to fail: `test_new_reader_does_not_close_the_attachment_of_a_missing_writer`.

**Cost.** Two more fields in the attachment file, and two more rewrites of it per reconnection. A swap resumes both attachments. It takes several stores to two replay buffers, and a kill between them can fail those connections (by reading).
A reader that returns first to a fenced attachment fails too. Speed was not measured.
