# A former owner served stale reads after a cut-off node was replaced

Date: 2027-01-09. Commit: ad71403. Status: fixed.

**Found by** a model testing the core.

**Symptom.** Nodes 1 to 3 were cut off with a client, and node 3 was started anew on another host, with empty directories. Node 4 took an idle disk over from node 1 and acknowledged a write. Node 1 kept answering with the former data.

**Cause.** Recovery of an idle stream accepted any three replies, and one came from the replacement. The former process of node 3 was not sealed, so three members still renewed the lease.

**Fix.** A reply whose loss mark covers the segment does not count as a seal. The rule for streams that are not idle already required that.

**Limit.** A second process that starts from a current copy of a running node's directory has no loss mark, and cannot be told from a restart.

**Test.** `ReplyOfAReplacedMemberIsNoSeal`.

**Cost.** Beside a lost member, an idle stream's takeover now [waits](takeover-waits-for-paused-node.md) for three others, as a busy stream's does.
