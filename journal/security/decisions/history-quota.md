# The history quota is a verdict per project, which owners apply to their heads

Date: 2027-01-10. Commit: 1ac9530. Status: current.

**Problem.** A tenant with one small disk could fill the cluster by rewriting it, because history counted toward no quota, and a full cluster refuses everybody's writes.
The limit must not shorten history, must not make a write wait for etcd, and must let a victim of ransomware return.

## Delivering the limit

| option | verdict |
|---|---|
| The controller sends each owner the disks to stop | A new disk, or one that has moved, is free until the next pass. A loop of create, flood and delete is then unbounded. |
| A flag in each disk's record | It survives takeovers, but costs a write per disk with each change of the share, and every path that creates a disk must inherit it. |
| A key per exceeding project with the share; each owner compares it with the disk's head | Chosen. It applies to new disks from their first request. A stream reads the prefix every 5 s while it has a disk, and during its first acquisition. Reading only after a write was cheaper, but an idle stream then accepted a second of writes. |
| The same with a watch | It would be quicker by up to 5 s, but each node would hold another watch while the prefix is nearly always empty. |

Deleted disks and images cannot be restricted, so their bytes are subtracted before the rest is divided (`disk.deleted_disks_lower_the_share`). With an equal share of the whole quota, each new disk would get that share again.

A deleted disk counts with all its data that is not an image's. The first draft capped that at what the disk itself had written, to spare deleted clones.
But a tenant could then fill a disk with a retention of 1 ms, clone it with the longest retention, and delete both, at no charge.

## Snapshots

| option | verdict |
|---|---|
| The exact difference between neighbours | It reads maps, and the last neighbour moves with every expiry. |
| The layers that no other state shares | A merge rewrites layers, so a new snapshot would soon count whole. |
| The bytes that the entries up to the next retained state have written or zeroed, at most the snapshot's data | Chosen. It needs three numbers in the snapshot's record. |

A restore in place replaces blocks without writing any, so the snapshot before it counts whole. That overcharges a restore to a nearby state, until the snapshot is deleted.

## The allowance

A restore in place records the allowance in the disk's record, in the same transaction, so the first write after it passes. It is granted only while the project has a verdict.
Otherwise a harmless restore on one day would use up the allowance that an attack on the next day needs. A restore as a new disk gets none, since that could be repeated without end.

## Not solved

The limit is late by a fold, a pass and the owners' cache. A pass reads the whole catalog, so its pause grows by 0.5 ms per disk. With many disks, only `max_bytes_per_second` bounds the excess.
