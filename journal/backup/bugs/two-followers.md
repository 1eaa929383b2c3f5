# Only a file lock kept two hosts from updating one standby

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model reading the code.

**How it showed.** In the simulator, a follower with an older point overwrote blocks of a newer one, and the promotion published the mixture.

**Cause.** The tag said which point had been written, but not that nothing else had.

**Fix.** An update reads the tag and the last sequence together, counts the writes that it sends, and deletes the disk if the sequence has grown by more. A promotion clones the id and sequence that were checked. A lease was rejected, since a paused holder's writes would still need this check.

**Test.** `ConcurrentFollowersPublishNoWrongDisk`, `test_standby_keeps_its_disk_through_large_writes_and_a_growth`.

**Cost.** Two followers undo each other's work. The other's writes are still missed if a follower is killed, or resends writes, during the same update.
