# A read with a stale locator waited 5 s for paused nodes

Date: 2027-01-10. Commit: 03c1da84. Status: fixed.

**Found** in scheduled runs on five nodes. Three times, a read of 16 KiB took 4.9 to 5.1 s when two nodes had just been paused, and stalled its disk. The logs name no cause, so it was found by reading.

**Cause.** A cached locator or a hint named a 2+2 stripe that collection had dropped. Two members said that they lacked it. The two late ones would have sufficed to decode it, so the read waited for their timeouts before it asked for a newer locator.

**Fix.** Once a member lacks its fragment and all other requests are late, the read waits 250 ms, and then looks the block up. If no other locator works, the search still waits for every node.

**That was not all.** A read took 5.7 s in the next run, just after a drain had begun. Two more steps waited for paused nodes, and the logs do not tell which one it met:

- The listing that finds a misplaced fragment waited for every node. It now ends after 250 ms if the responses suffice. Only a proof of absence needs all.
- A round of a search that had missed a moving object ended only with the timeout. The nodes that have responded are now asked again after 0.5, 1 and 2 s. Those responses never count towards absence.

**Rejected.** Giving up at once. During a repair one member lacks every fragment, and under load two others are often late, so many reads would search all nodes.

**Tests.** `StaleLocatorTest`.
