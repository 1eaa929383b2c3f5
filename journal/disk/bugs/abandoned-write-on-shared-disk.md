# An abandoned write replaced an acknowledged one on a shared disk

Date: 2027-01-09. Commit: 1f59eef. Status: fixed.

**Found** in the documented limits, and shown by a model checking recorded histories.

**Symptom.** A write waited in a paused relay. Its client closed that connection and wrote on one that was already open. The delayed write then replaced the acknowledged one.
Separately, a fifth probe without a reply in between had no byte left to send, and so confirmed a closed client.

**Cause.** Only a write of a newer connection made a probe necessary.

**Fix.** A write also needs a probe if another attachment has written to its range since the last one. The index of unfolded entries tells that; once such an entry is folded, every range counts.
During a probe, overlapping writes and new attachments wait, for at most 1 s, so one probe suffices and nobody starves. A probe that has no byte left closes the connection. That now takes four
probes in a row of over 1 s each, and a Unix socket needs no byte.

**Tests.** `AbandonedWriteDoesNotReplaceThatOfAnOlderConnectionToASharedDisk`, `WriteIsNotAppliedAfterAProbeThatSentNoByte`, `WritersOfOneBlockOfASharedDiskAllProgress`.

**Cost.** Only on shared disks with several writers: a probe, of up to 40 ms over TCP, whenever a range changes its writer, and at most one more per writer and fold. Not measured.
