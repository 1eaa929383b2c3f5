# The rollback check of etcd

Date: 2027-01-10. Commit: 2828d2f. Status: current.

Nodes [accepted an older snapshot of etcd](../bugs/older-etcd-is-accepted.md). They must refuse it before they serve, collect or drop anything by it, whether they run or restart,
and a wrong refusal stops the cluster. So the check needs evidence that is exact, outlives the process, and does not depend on one node.

## Options

| evidence | misses | cost |
|---|---|---|
| etcd's cluster id | everything: `snapshot restore` with the same members and token keeps it | none |
| a counter per node, incremented every 10 s and then saved; and the key and revision that permit a drop or a sweep, synced before it | every other change of the last 10 s: a revocation, a deletion, or a takeover whose new stream has acknowledged writes | a write per node and 10 s; a revision in each append, since log nodes learn of folds from the writer |
| the highest revision that the node has seen | an older etcd that has reached that revision again, through nodes that were down or another user of etcd | none in etcd |
| the revision of a key that each of the node's commits puts, and nobody else | the changes of a node that is lost too | one more put in each transaction |
| **the last two together** | see below | one more put in each transaction |

The second row was the plan. It was dropped on paper: a planned move of etcd takes its snapshot seconds before the stop, and that is the gap that it leaves.
With both revisions no periodic write is needed, and no drop or sweep waits for a sync. A node that drops or sweeps has by then seen the revision that permits it, or sees it with its next poll.

## How it works

- **The floor is part of each request.** Every read and commit already compared `identity/nodes/<id>` with zero. It now compares that key with the revision of the node's last commit, and the
  client rejects a response whose revision is below the highest one seen before the request was sent. Such a member counts as unresponsive, so one wrongly restored member is passed over.
  A check at each new connection would have needed knowledge of libcurl's connections, and would fail behind a proxy.
- **A transaction without a put leaves the key alone,** because etcd at its quota accepts only those, and because current reads would otherwise create revisions.
- **The file is written behind.** A task syncs the two numbers every 200 ms if they have changed. Syncing before a commit returns would be exact, but would add a sync to each fold,
  and a node with a stalled device could no longer take over a disk or act as the controller.
- **Peers exchange numbers, not verdicts.** A starting node asks all peers, for at most 500 ms, and a refusing node tells them every second. Each compares the numbers with the etcd that it reaches.
  Nothing has to be cleared afterwards: when etcd has its newest data again, running and waiting nodes continue. A running node that only a peer can convict has used the older state, and restarts.

## Cost

A script sent a transaction like a fold's, with four comparisons and a put of 200 bytes, 1,500 times to one etcd 3.4.23, alternately without and with the put of the identity key.
etcd took 1,172, 917, 1,108 and 1,164 µs of CPU time per commit without it, and 1,092, 983, 1,418 and 1,403 with it: about 12% more, on a saturated machine. A commit is still one request.
The [session](transaction-runner.md#the-session) saves more than that, one read per server thread and second. A busy node syncs one block at most five times a second.

## What failed

- The failure branch of a logged read deleted the identity key, since that branch ran only where the key was absent. With a comparison of revisions it would have deleted the key from the older etcd. It now deletes a key that never exists.
- At first a refusing node kept sending its commits, which the floor rejected. The log of a real run showed them. A commit of a node without a lost change of its own is applied before its response is rejected,
  and so raises the older etcd towards the floor. A refusing node now sends nothing.
- Commands on running nodes ended after 10 s with "etcd does not respond", and with an unknown outcome. The hello now carries the refusal, and a command sends no change after it.

## What remains

- A snapshot is accepted if no started node has saved a later revision. That takes the loss of the file on every started node, or a crash of all nodes within 200 ms of the first lost change.
  A change whose own node is lost needs up to 700 ms, since the others learn of it by their polls. `RecentSnapshotIsRefusedWithoutTheNodesThatMadeTheLostChanges` wipes two nodes a second after a write.
- Nodes that have accepted an older etcd and changed it also refuse the newest data, which lacks those changes, until their files are deleted.
- A copy that has lost nothing passes. If a second etcd runs from a current snapshot at one of the endpoints, nodes can commit to different ones.
- The check only refuses. If etcd's newest data is gone, the [metadata journal](metadata-journal.md) rebuilds it. A holder also raises its floor to its journal, which closes the first gap at cluster version 3.
