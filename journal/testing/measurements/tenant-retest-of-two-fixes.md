# A tenant retests the history quota and the errors of a full cluster

Date: 2027-01-10. Commit: 8cbda57. Status: recorded.

A model that wrote neither fix used a project's `admin` token on five nodes with TLS, through Python's HTTP client and libnbd. Both fixes hold.

## [Allowances](../../security/bugs/new-disks-yield-allowances.md)

The project had `--max-history 8M --max-size 64M --max-disks 3`, a history of 16 MiB and the state `refused`. Each round tried to write 16 or 20 MiB.

| before each round | MiB accepted in each |
|---|---|
| a new disk, restored in place | 0 in six rounds |
| a clone or a restore under a new name, restored in place | 0 in four |
| a restore in place of the disk that has stored 16 MiB | 20, and then 0 in three |
| the same with a retention of 1 s; after an undeletion; as a group; after a resize | 0 in four rounds each |
| a replay onto a new disk, twice; an upload | 403 |

The 20 MiB are the one allowance of 16 MiB, and what arrived before the next fold. The four deleted clones raised `history_bytes` by 64 MiB without storing anything, as [usage](../../../docs/usage.md) defines it.

## [Another project's name](../../security/bugs/errors-name-other-projects-disks.md)

Another project filled the cluster. Then its disk's owner and two other nodes were killed, and those two restarted without their logs.
A creation, a clone, both kinds of restore, a resize, a snapshot and an upload got 409 with "the last writes of a disk". None of 19 responses had the other project's name or its disk's, and the node logged both.
The error of a fold that lacks a block was not retested.

Three earlier attempts did not reach that refusal. In the first, the logs were intact and the takeover succeeded. In the others, the changes succeeded although writes got `ENOSPC`:
the check uses `is_full`, which is false during the minute that a full store awaits collection, and the admin loop's minute began only with its first change.

## Other findings of the [independent test](independent-test-of-the-api-and-recovery.md)

By reading, the three errors without a `field` now have one, `cluster up` [names `cluster recover`](../../cli/bugs/up-on-an-empty-etcd.md), and a [restart while the log opens](../../meta/bugs/restart-while-the-log-opens.md) keeps its handover.

After a forced recovery, a client with a suspended grant waited for 60 s, since every failed lookup of a grant counted as transient. A new attachment is now refused with the cause.
A resumption or a join still waits, because a gateway would take its refusal for a revocation.

## OpenStack

All 20 tests of `scripts/test-openstack` passed in 6 minutes, the evacuation included. Its Debian root took 2 GB.
