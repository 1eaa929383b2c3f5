# A second node that returns after its process has written escapes the fence (open)

**Found** by a model testing the gateway's reconnections. A QEMU had a writer and an idle, writable second node. After `disk reconnect` the writer wrote again, and after a forced restore the second node overwrote the disk. 6a6ba3d does the same; after `disk reconnect`, 3ef620d did not.

**Cause.** The writer's first write closes the suspended attachments of its siblings, so the second node returns as the newest attachment.

**Fix.** None was tried. Keeping those siblings should do, but a node that was removed while disconnected would then make its disk need `--force`.

**Test.** `test_second_connection_that_returns_after_a_write_keeps_its_fence`, expected to fail.

**Cost.** None.
