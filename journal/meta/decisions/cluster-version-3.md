# Cluster version 3, migrations, and the end of rolling upgrades from older releases

Date: 2027-01-10. Commit: a46e5fb. Status: current.

**Problem.** Thirteen bug entries rejected or deferred a fix because it needed a new format or message. The fixes that remained inferred what they could not record, and caused further bugs.
About 500 lines existed only to run beside 0.1.0 and 0.2.0.

**Policy.** Data of every release opens. Only the previous release, de1f7e8, upgrades one node at a time. Until version 3 a new node keeps the old formats for I/O, folds, takeovers and repair,
and suspends collection, drains and removals instead of keeping their former code.

## Migrations

| option | outcome |
|---|---|
| steps only before the switch | nodes still write old records meanwhile, so a conversion can miss some |
| steps only after the switch | a node can use a new record before its step has created it |
| both phases, with `is_migrating` in the version record | chosen: formats wait for the version, and suspended work waits for the second phase too |
| a record per finished step | rejected: a step must be idempotent anyway, since a crash can follow its last commit |

Each phase begins by rewriting the version record, and each step's commits compare that revision. So a paused former controller converts nothing after its successor has finished.

A step has no precondition. The first version let one wait for the end of repair, for at most 10 minutes, since a full cluster is not healthy and needs the collection that waits for the version.
With that bound a step had to be safe in any state anyway, and the redundancy ledger did not need the wait, so it was deleted.

The first version also began again after any failed request. It makes about 15, and in a simulator seed whose etcd lost many requests the upgrade had not ended after 120 s. Each request is now repeated by itself:
`OneAttemptSucceedsAlthoughEtcdLosesRequests`.

The policy itself had a deadlock. A node that dies before its upgrade blocks the version, and its removal waits for the version. Raising the version once that node is lost would make an irreversible
step depend on a timer. Instead `node remove` accepts a node that does not respond. `test_upgrade_waits_for_a_stopped_node_until_it_is_removed` covers it.

## Telling 0.2.0 from de1f7e8

Both record `supported_version = 2`, and a full stop leaves every node recorded as up. Only de1f7e8 registers an incarnation, so a node without one is probed: it runs an unsupported release if it answers the
identify request with `unimplemented`. The probe comes before the write that bars older binaries, so a refused start changes nothing, and is repeated after it.
Probing every node of version 2 was rejected, since one paused node of de1f7e8 would block all starts.

The first version took only a timeout for a paused node. After 5 s the RPC client closes the connection, and the next probe fails with `unavailable`, which passed for a stopped node.
`NodeWaitsForAPausedOne` found it. A node now counts as stopped only if no TCP connection succeeds. A cut-off node cannot be told from a host that is off, and a dead host must not block the upgrade, so that remains the operator's duty.

## An older process after the switch

An older binary checks the version and then registers, without comparing. One that is paused between the two registers after the switch, and no later release can change that. But it needs its peers: without three
clock samples it starts neither its disk server nor its controller. Nodes therefore state their version when they connect, and at version 3 refuse a peer that states none. The late node is then one that is down.
A removed node can be paused too, and could commit for the half second until it sees its removal. The migration `fence_removed_nodes` replaces its incarnation.

## Checks

`bench/fault_run --upgrade-from` with the binary of de1f7e8 passed: six nodes, 150 s, a kill or pause after each node's upgrade, 112,876 acknowledged writes, and no stall above 2.4 s outside an outage.
With a build of 6a6ba3d, a new node refused to start beside it, the old node restarted, and after a full stop the data was equal and both older binaries were refused.
A fifth of the simulator's seeds start at version 2 and switch under load. The fixtures `format-2-de1f7e8-*` were written by that release's binary.
