# A paused node finished a change after its command had failed

**Found by** models testing the history commands and field use.

**How it showed.** A node was paused while it served `disk restore --in-place`. The command reported an unknown outcome, `disk info` showed no restore,
and the operator repeated it and started the VM. The node resumed, and restored the disk again over the VM's writes.

**Cause.** The node that reported the unknown outcome did nothing to end the change, and the change's age was checked only at its start.

**Fix.** That node now finishes the audit record, which [every transaction of the change compares](bug-stale-owner-request.md), before it reports.
`cluster audit` and the controller do the same for the records of killed commands. If no node can write to etcd, nothing can end the change, and a
request may also wait unclaimed in a paused node. The error then prescribes `cluster audit --settle ID`, which sends an empty change under the same id:
it either takes the id first or waits for the outcome.

**Remaining.** A command that is killed prints no id. If its request waits unclaimed in a paused node, it can begin until it is ten minutes old.
Closing that needs a second round trip, in which the command confirms the claim; it was not built. `UnclaimedChangeOfAKilledCommandIsNotAppliedLater` is expected to fail.

**Tests.** `IsFinalDespiteAPausedCoordinator` and `SettlingCancelsAChangeThatNoNodeCouldEnd` in `tests/sim`.

**Cost.** A change whose node is unresponsive for 2 s is now ended, where it used to continue. A change that succeeded reports an unknown outcome if
etcd fails before its record is finished.
