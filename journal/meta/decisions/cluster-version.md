# The cluster version

Date: 2027-01-08. Commit: f1f5624. Status: current.

New formats must wait until every node can read them, and afterwards an older binary must stay out. The difficulty is that
the released binary knows of no version, so it has to be refused by something that it already checks.

| option | outcome |
|---|---|
| a new version in the data directory's `identity` file | the old binary exits with a clear message, but joins with an empty directory |
| a new RPC version | the old binary would still register, stand for controller and write to etcd |
| `is_removed` in every node record, with a new field for the true value | an old node that is still running would take all its peers for lost |
| a key `nodes/version` whose value is not valid protobuf | chosen: the old binary parses every key under `nodes/` before it registers, and retries for ever without opening its data |

The key also reaches every event loop through the watch on the node records, so it costs no watch of its own.

One transaction cannot compare 250 node records. So the controller first writes the key with the old version, which refuses old
binaries, waits 2 s, lists the records at the revision of a second write, and then raises the version or deletes the key. An old binary that
is paused for longer than that between its two etcd requests, or that reads from a stale etcd member, can still register. It then rejects
the new messages, and `cluster status --json` shows its `supported_version`.

A fifth of the simulator's seeds start at version 1 and switch under load. `bench/fault_run --upgrade-from` does so with the released binary.

[Version 3](cluster-version-3.md) adds migrations, and closes the race with a paused binary.
