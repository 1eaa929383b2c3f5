# A paused node finished a change after its command had failed

Date: 2027-01-09. Commit: bf38d7e. Status: fixed.

**Found by** models testing the history commands and field use.

**How it showed.** A node was paused while it served `disk restore --in-place`. The command reported an unknown outcome, `disk info` showed no restore,
and the operator repeated it and started the VM. The node resumed, and restored the disk again over the VM's writes.

**Cause.** The node that reported the unknown outcome did nothing to end the change, and the change's age was checked only at its start.

**Fix.** That node now finishes the audit record, which [every transaction of the change compares](../../disk/bugs/stale-owner-request.md), before it reports.
`cluster audit` and the controller do the same for the records of killed commands. If no node can write to etcd, nothing can end the change, and a
request may also wait unclaimed in a paused node. The error then prescribes `cluster audit --settle ID`, which sends an empty change under the same id:
it either takes the id first or waits for the outcome.

**A killed command** prints no id, and its request could wait unclaimed in a paused node for ten minutes. A command now first has the record written as prepared, and
begins the change with a second request that replaces exactly that record. So a change that can still begin always has a record. `cluster audit` cancels a prepared record
that is not confirmed within 5 s, and ends a begun one whose node does not run it. The controller did the latter only every ten minutes, and now does both within seconds.
It spares a node that it cannot reach but that is recorded as up, so one cut link ends no long change. A node that resumes within those seconds still applies the change,
as it would if the kill had come a moment later; `cluster audit` gives the final answer. Older nodes apply a change at the first request, and older commands send only one.

**Tests.** `IsFinalDespiteAPausedCoordinator`, `SettlingCancelsAChangeThatNoNodeCouldEnd`, `UnclaimedChangeOfAKilledCommandIsNotAppliedLater`,
`AuditLogEndsTheConfirmationOfAKilledCommand` and `ControllerEndsTheChangeOfAKilledCommand` in `tests/sim`.

**Cost.** A change whose node is unresponsive for 2 s is now ended, where it used to continue. A change that succeeded reports an unknown outcome if
etcd fails before its record is finished. Each change takes one more round trip and etcd commit (not measured), and is prepared again if over 5 s pass between its two requests. The controller has one more watch.
