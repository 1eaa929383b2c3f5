# Saved marks and journals could contain frames of a deleted file

Date: 2027-01-09. Commit: a6d178c. Status: fixed.

**Found by** a model [reviewing stripes](../../store/decisions/stripes-review.md), by reading. It has been shown only in the simulator.

**Symptom.** On ext4 with `data=writeback`, a crash can leave old blocks inside a new file. The end markers and the completion record of an earlier cycle would then let a node sweep without marks.

**Cause.** A frame's checksum covered only the frame.

**Fix.** Each frame of a marks file has a random id and names that of its predecessor. Marks files and journals get their names only after their first frame is durable, so that frame is authentic.
The journal needs no more: a stale frame after its header only adds hashes to a comparison. The ids and the truncation of a damaged tail each suffice against damage, so the rule `store.marks_end_at_damage` removes both.

Rejected: a checksum keyed with a file id and the offset. A truncated tail could return at the same offsets of the same file.

**Test.** `SavedMarksTest.IgnoresTheFramesOfAnEarlierFile` and `MarksAndJournalsGetTheirNamesAfterTheirFirstFrameIsDurable`.

**Cost.** 16 bytes per frame. Each release takes the other's marks files for damaged, so a node that is upgraded during a cycle keeps its garbage until the next.
