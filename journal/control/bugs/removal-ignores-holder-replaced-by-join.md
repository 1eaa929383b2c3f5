# `node remove` ignored the fragments of a node that joins had replaced in a group

Date: 2027-01-09. Commit: 2699c53. Status: fixed.

**Found by** a model reading [an earlier fix](removal-ignores-stopped-former-holder.md); shown only on the guard's inputs, not on real processes.

**Symptom.** Joins replace three members of a stripe group, and all three stop before they have handed off their fragments. If they share no partition, as with failure domains, each could be removed without `--force`.

**Cause.** Only a draining node, or one without partitions, counted as a former holder while it did not respond.

**Fix.** Every unresponsive node counts once the cluster has more unrepaired losses than the group's parity, and as many of the group's members are unusable or await fragments. Each loss takes one fragment, so fewer need no protection.

**Test.** `ThirdUnresponsiveNodeMayHaveWhatJoinedMembersLack`.

**Cost.** From the third loss on, the guard can ask for `--force` for a node that never was in that group.
