# `node remove` gave up a stopped node after two nodes had been added

Date: 2027-01-09. Commit: 96f5284. Status: fixed.

**Found by** a model testing the guards of the store.

**Symptom.** With stripes, two of five nodes were removed, and a third stopped before the stripes were repaired. Its removal was refused. After two nodes were added it was accepted without `--force`, and 40% of the blocks were lost.

With racks it needed no addition: once `lost_after` had passed, other nodes replaced the stopped ones.

**Cause.** The new nodes replaced the removed ones in every group. They could decode no stripe, so they found no fragment missing, and [did not count](removal-ignores-fragment-refill.md).

**Fix.** In a cluster that has ever had a loss, a node that becomes a member of a group, or starts without any fragment of one, reports it as lacking until its first listing.
If that has an undecodable stripe without its fragment, the group stays lacking, also across restarts, until a comparison ends with that stripe decodable or no node absent.

Rejected: applying that to every member, which needs `--force` after one crash during a put.

**Test.** `StoppedMemberIsNeededAfterNewNodesHaveReplacedTwoRemovedOnes` and `StoppedMemberIsNeededAfterTwoReplacementsHaveRestarted`.

**Cost.** A new member cannot tell an unfinished stripe from a damaged one. So if a node crashed during a put, and nodes join before its removal, that can need `--force` although the new members replaced running ones.
Without such a stripe, the refusal lasts for one listing. Both are by reading. Nodes of an older release do not report it.
