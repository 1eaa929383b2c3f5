# A reader that reconnected got another image of the same name

Date: 2027-01-09. Commit: 4cf9e0d. Status: fixed.

**Found by** a model testing clients.

**Symptom.** A QEMU had an image or a past state open on a gateway's Unix socket. The name was deleted and reused. After `disk reconnect`, or the death of gateway and keeper, it read the new image's bytes.
If the name stayed unused, its read hung, since QEMU repeats a refused handshake.

**Cause.** The gateway forgot a read-only export with its connection, and opened the name again.

**Fix.** The attachment's file stays [while the connection is missing](late-node-escapes-fence.md), with the name that the client sent. If that name now denotes another disk or sequence number, or nothing,
the handshake succeeds and every request fails. The attachment is still detached at once, so nothing stays pinned.

**Rejected.** Resuming the old state. The handshake may be that of a new node, which would then silently read the old image.

**Still open.** A node, and a gateway's TCP port, [cannot recognize a client that returns](reconnecting-client-escapes-fence.md).

**Tests.** `test_returning_reader_does_not_read_another_export_of_its_name`, `test_returned_reader_does_not_bind_later_connections`. Expected to fail: `test_returning_direct_reader_does_not_read_another_image_of_its_name`.

**Cost.** A VM whose image was deleted gets `EIO` once it reconnects, and so does a reader of a relative time that now denotes a later state. The file has one more field, and one more rewrite per connection. Speed was not measured.

**Fixed** by [attachments](../decisions/attachments.md). Nodes record readers too. Test: `test_returning_direct_reader_does_not_read_another_image_of_its_name`.
