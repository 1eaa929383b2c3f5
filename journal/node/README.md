# Journal: node

Generated by `scripts/index-journal`.

- [Safety rules: node](safety-rules.md)

## Decisions

| entry | date | status |
|---|---|---|
| [Devices are members of their node](decisions/devices-as-members.md) | 2027-01-10 | current |
| [A successor process leaves out a stalled device](decisions/stalled-device.md) | 2027-01-10 | current |

## Bugs

| entry | date | status |
|---|---|---|
| [A failed allocation ends a process](bugs/failed-allocation-aborts.md) | 2027-01-09 | limit |
| [A replaced host that booted again evicted its replacement](bugs/former-host-evicts-replacement.md) | 2027-01-09 | limit |
| [Compaction moved blocks onto three directories that were then discarded](bugs/compaction-onto-empty-directories.md) | 2027-01-09 | fixed |
| [A corrupt file `probe` kept a node from starting](bugs/corrupt-probe-file-stops-node.md) | 2027-01-09 | fixed |
| [A lost wake-up deadlocked a store](bugs/device-scheduler-deadlock.md) | 2027-01-09 | fixed |
| [A node accepted one device under two mount points, and could not start again](bugs/directory-with-two-paths.md) | 2027-01-10 | fixed |
| [Nodes that ran without a device denied its objects](bugs/excluded-device-proves-absence.md) | 2027-01-09 | fixed |
| [A start without the host's address superseded the node's own directories](bugs/failed-listen-marks-directory-superseded.md) | 2027-01-09 | fixed |
| [A failed second XFS device made its node exit at every start](bugs/failed-xfs-device-stops-node.md) | 2027-01-09 | fixed |
| [`fallback_probe` kept a node from leaving out a corrupt device](bugs/fallback-probe-keeps-corrupt-device.md) | 2027-01-09 | fixed |
| [The failure of a node's first device stopped its whole store](bugs/first-device-stops-store.md) | 2027-01-09 | fixed |
| [During the upgrade, a former host evicted its replacement](bugs/former-host-evicts-replacement-during-upgrade.md) | 2027-01-10 | fixed |
| [A restart after the device had filled reported a loss](bugs/full-device-loses-pack-list.md) | 2027-01-09 | fixed |
| [A Windows line end split a rack into two failure domains](bugs/line-end-splits-failure-domain.md) | 2027-01-10 | fixed |
| [Nodes started without the role `log` although they had the only copies of writes](bugs/log-role-dropped-with-last-copies.md) | 2027-01-10 | fixed |
| [Two messages about devices named the wrong cause or remedy](bugs/misleading-device-messages.md) | 2027-01-10 | fixed |
| [In a DNS outage, one dead node stopped all writes](bugs/name-lookups-stall-devices.md) | 2027-01-09 | fixed |
| [A node without file descriptors blocked its clients' writes](bugs/node-without-descriptors.md) | 2027-01-09 | fixed |
| [An added node shortened the history of new disks, and permitted purges](bugs/nodes-differ-in-cluster-keys.md) | 2027-01-10 | fixed |
| [A node started on old data below the mount point of its missing device](bugs/old-data-below-mount-point.md) | 2027-01-09 | fixed |
| [An older release started on upgraded directories](bugs/older-release-starts-on-upgraded-directories.md) | 2027-01-10 | fixed |
| [One failed request failed `node remove`, and ended the check of `reset-etcd`](bugs/one-failed-read-ends-a-command.md) | 2027-01-10 | fixed |
| [Nodes were unreachable on hosts with Debian's `127.0.1.1` line](bugs/own-name-is-loopback.md) | 2027-01-09 | fixed |
| [Directories that had never been used together had equal pack numbers](bugs/pack-numbers-of-separate-directories.md) | 2027-01-09 | fixed |
| [The refused start of a third empty node changed the cluster](bugs/refused-empty-node-registers.md) | 2027-01-09 | fixed |
| [The former process of a replaced node kept serving, and counted its own store as a copy](bugs/replaced-process-keeps-serving.md) | 2027-01-09 | fixed |
| [The old process of a replaced node overwrote its successor's store record](bugs/replaced-process-overwrites-mark.md) | 2027-01-09 | fixed |
| [An immediate restart failed with "Address already in use"](bugs/restart-finds-its-address-in-use.md) | 2027-01-09 | fixed |
| [A node that restarted on a failed log device never became lost](bugs/restart-loop-prevents-loss.md) | 2027-01-09 | fixed |
| [A request to the metrics port took memory without bound](bugs/unbounded-metrics-request.md) | 2027-01-09 | fixed |
| [A log that failed to open kept its node from ever becoming lost](bugs/unopened-log-prevents-loss.md) | 2027-01-10 | fixed |
| [A store that failed to open kept its node from ever becoming lost](bugs/unopened-store-prevents-loss.md) | 2027-01-10 | fixed |
| [A device that failed only reads stayed healthy](bugs/unreadable-device-stays-healthy.md) | 2027-01-09 | fixed |
| [A read error got a healthy node refused as replaced](bugs/unreadable-generation.md) | 2027-01-09 | fixed |
| [An unreadable `identity` file of a data directory stopped every start](bugs/unreadable-node-identity.md) | 2027-01-09 | fixed |
| [A node without file descriptors blocks its clients' writes](bugs/writes-without-descriptors.md) | 2027-01-09 | fixed |
