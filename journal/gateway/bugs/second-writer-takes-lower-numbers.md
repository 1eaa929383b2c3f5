# A process's second writer had writes acknowledged and never applied

Date: 2027-01-09. Commit: f4497e0. Status: fixed.

**Found** by a model testing the fixes of the gateway. Commit 1c92ad5 caused it. Two connections of a process returned after `disk reconnect`. One wrote and closed, the other wrote, and the disk moved before its next fold. 10 or 11 of 16 writes in flight were lost, on 6 of 6 disks; without any in flight, QEMU got `EIO`.

**Cause.** The gateway clears an attachment's acknowledged number before it detaches it, and compared that number to decide whether another connection may take the attachment. So a connection with lower request numbers took it, and the next owner skipped its writes as already applied.

**Fix.** It compares the last number that was sent, which is never cleared.

**Test.** `test_writer_that_follows_a_detached_one_outlasts_a_move`, which shows the `EIO` form.

**Cost.** None.
