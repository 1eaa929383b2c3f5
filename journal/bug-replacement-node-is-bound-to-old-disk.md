# A replacement node is bound to the disk of an earlier reconnection (open)

**Found** by a model testing 7e24946, which caused it. A QEMU had reconnected once. Later its disk was deleted and created again, and a node that it added before removing the old one got `EIO`. Removing the old node first works.

**Cause.** `was_resumed` is never cleared, so each later connection of the process is bound to the old disk's id.

**Fix.** None was tried. Clearing it would widen [the escape of a late node](bug-late-node-escapes-fence.md). The change stays, since the bug that it fixed overwrote another VM's disk.

**Test.** `test_new_connection_opens_a_disk_that_was_recreated_after_a_reconnection`, expected to fail.

**Cost.** None.
