# A corrupt file `probe` keeps a node from starting (open)

**Found** by a model testing [the probe before a node registers](bug-restart-loop-prevents-loss.md). With only that file's inode corrupt on the log's device, the node exited at 3 of 3 starts. 6a6ba3d stays up, but also reports the device as failed.

**Cause.** One fixed file decides whether a device has failed, and a corrupt inode cannot be deleted.

**Fix.** None was built. The earlier fix stays, since its bug stalled disks without end. What is left to try is a second probe with a new file, also in the device monitor.

**Test.** `test_node_starts_with_a_corrupt_probe_file`, expected to fail.

**Cost.** None.
