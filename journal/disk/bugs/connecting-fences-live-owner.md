# Connecting over one cut link fenced a healthy owner

Date: 2027-01-09. Commit: 82c9081. Status: fixed.

**Found by** a model recording histories.

**Symptom.** A client opened a disk at a node whose link to the owner was down. After 6.5 s the owner's stream was fenced, and the writers of all its disks lost their connections.

**Cause.** An owner that its log nodes still heard got only a longer timeout.

**Fix.** A check for a new connection, a command or the controller asks the owner's successors to probe it. If one reaches it, it is alive.

Rejected: never taking over while the log nodes hear the owner. Nobody could then open the disks of a node that accepts no connections, and two log nodes that time out also count as hearing it.

**Tests.** `ConnectingOverACutLinkFencesNoOwner`, `ControllerBehindACutLinkFencesNoOwner`.

**Cost.** A client without a gateway cannot use that disk through that one node while the link is down. `ProbeRequest` has a new field; an older node confirms nothing.
