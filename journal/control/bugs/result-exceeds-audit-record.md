# `accept-loss` of thousands of disks reported an outage, and lost its result

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing the operator's tools. All clones existed, but the command failed with "etcd does not respond", and the audit log blamed a node.

**Cause.** The audit record held two names per disk, which exceeded etcd's limit of 1.5 MiB per request.

**Fix.** The command gets the whole list from the node that ran the change. The record keeps its first 256 KiB and the count, and a command that has lost the first response says that its list is partial.

**Test.** `ChangeJournalTest.ReturnsAResultThatExceedsARequestOfEtcd`.

**Cost.** None.
