# Journal

One entry per design decision, measurement or bug: the problem, the options with their numbers, and what failed. Entries record their time.
The [docs](../README.md#documentation) describe the present. Models found, fixed and retested the bugs.

| area | covers |
|---|---|
| [runtime](runtime/README.md) | threads, the event loop, RPC, TLS, scheduling |
| [meta](meta/README.md) | etcd, cluster versions, cluster time |
| [log](log/README.md) | the replicated log and the acknowledgement path |
| [store](store/README.md) | packs, the index, placement, stripes, repair |
| [history](history/README.md) | maps, checkpoints, retention |
| [disk](disk/README.md) | ownership, folds, reads and writes, restores |
| [gc](gc/README.md) | garbage collection |
| [gateway](gateway/README.md) | NBD, the gateway, attachments |
| [control](control/README.md) | the controller, health, administrative changes |
| [security](security/README.md) | credentials, grants, revocation |
| [node](node/README.md) | a node's start, identity and devices |
| [cli](cli/README.md) | commands, imports and exports |
| [backup](backup/README.md) | backup to S3, restore, the standby |
| [bench](bench/README.md) | the load generator, and the figures of whole clusters |
| [testing](testing/README.md) | the simulator, fault runs, independent checks, continuous integration |

An area's `safety-rules.md` lists its invariants, each with its guard, its test and the entry that explains it. The code guards a rule with
`is_rule_enforced("NAME")`, and its test calls `expect_rule_is_necessary`: the scenario must pass, and in a `sanitize` build it must fail once the rule is removed.
`varve_simulate 1 --count 20 --without-rule GUARD` runs random faults without one rule. An area's `open-problems.md` lists its unfinished work.

## Writing an entry

Add `AREA/KIND/NAME.md`, and run `scripts/index-journal`. The commit is the one that the entry was written against, or that added it.

```
# The title

Date: 2027-01-10. Commit: 7c48f12. Status: fixed.
```

| kind | statuses |
|---|---|
| `decisions` | `current`, or `superseded by` and a link |
| `measurements` | `recorded`, or `superseded by` and a link |
| `bugs` | `open`; `limit` if the docs state the behaviour as a limit, because no safe fix exists; `fixed` |
