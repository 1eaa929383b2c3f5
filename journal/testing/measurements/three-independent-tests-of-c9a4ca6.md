# Three independent tests of c9a4ca6

Date: 2027-01-10. Commit: c9a4ca6. Status: recorded.

Three models that had written none of the code tested the unchanged binary for about an hour each, on four processors each. They found 26 new bugs, each of which repeated and had a control that passed.
Each fixed or open bug has its own entry. The processors were often over 70% busy, so no stall was judged by its duration.

## The core, and the record of requests

Eight checked runs had 768,455 requests and 125 faults: kills, restart loops, pauses, partitions, outages of etcd, wipes, bit rot, drains, power losses on ext4 and XFS, filled and rolled-back devices, and damaged marks.
No acknowledged write was lost, and no read, restore, clone, replay or diff had wrong bytes. Two further runs and one disk are undecided, since their logs expired before the checker had read them.
The record showed known bugs again: reads on revoked attachments, stalls of 15 to 29 s on nearly full clusters, and one scrub that failed with "no responsive store node has fragment_key".

Four new bugs, all beside full nodes: a replaced node never got its copies back; the health was `ok` although one more loss stopped all writes; a purge freed nothing; abandoned stripes took 4.7 bytes per byte.

Paged filters and marks need 124 M records per node, and were **not tested** on the unchanged binary. A copy with that limit patched passed 128,940 requests and 46 faults. Only 28 connections moved to helper threads.

Leads:

- On devices of 600 MiB, writes got `ENOSPC` while the log held 34 MiB of spare files, and space appeared 40 s later (three runs).
- After two nodes of a full cluster were wiped, their refill stopped with 251 partitions short (once). Beside one full node, `cluster scrub` blames the nodes that have space.
- A partition whose three owners are full has its locators only on fallback nodes, to which compaction sends no obsolete keys (read only).

## OpenStack, the Python client and many gateways

Debian's Cinder ran in one process, without its REST layer; libvirt, `nova-compute` and Glance did not run. Up to 200 TLS gateways passed 48,866 writes, 834 migrations, 421 evacuations and 106 faults, with 25 failed operations whose disks were not checked again.
Random backups, groups and retypes under 20 faults passed.

Fifteen new bugs: four losses, six wrong restores or answers, and five of fencing or outages. Two of them were consequences of known bugs.

Leads, read only:

- A copying retype deletes the source with the snapshots that a token made, its membership of a token's group, and its `backup off`.
- `ExportFile`'s constructor, `close` and `check_valid_device` block outside eventlet's thread pool, so one stalled disk may freeze `cinder-volume`.
- A server keeps the API's addresses and authority of its attachment. Once those are replaced, it cannot start after a restore.
- A forced backup by an administrator of another project makes its clone there, which the driver refuses.
- A replay seemed to ignore its target's `max_iops` (seen twice).

## Recoveries

Plaintext clusters passed 129,332 checked writes through 26 recoveries, removals and replacements and an upgrade, under partitions. An upgrade and a recovery with 40,000 disks, `accept-loss` against a cut-off server, and restores from a backup after three losses were exact.
No planted violation has tested that checker. A backup of 40,000 disks saved 60 per second, and was stopped; one of 5,004 was restored.

Seven new bugs: a former host evicted its replacement during an upgrade; a direct client continued after a forced recovery; a standby kept lost writes; a returning node served the former keys;
the result of `accept-loss` exceeded an etcd request; a cut-off node let `reset-etcd` pass; a stalled log device blocked a restart.

Leads:

- On devices that another file keeps full, the cluster version rises although no journal can be written, and disks then do not open (once).
- With 40,000 disks the journal takes 74 MiB, more than the 68 MiB that the log leaves for it.
- `accept-loss` copies the grant of a named attachment without the attachment, so no detachment removes it (read only).
- `recover --force --yes` does not bind the missing nodes that its dry run showed, and does not fence disks that an unfinished `restore-many` has yet to create (read only).
- "objects of 1 partitions may be lost" stayed for at least 5 s after all blocks had been restored (twice).
