# An export at a very low limit failed after a purge of its disk

Date: 2027-01-09. Commit: 8c38a52. Status: fixed.

**Found by** a model testing the clients.

**How it showed.** `disk export` of a disk limited to 25 KiB/s failed with `not_found` 30 s after the disk was purged.

**Cause.** The copy extended its timeout by the disk's current limit, and took it for zero if it could not describe the disk, as after a purge or without etcd.
The node keeps the last limit. The copy then closed its only connection, and with it the pin.

**Fix.** The copy starts with the disk's limit, reads it again each second without progress, as the node does, and keeps the last one that it has seen.
Its block status requests, which queue behind other readers, get the same timeout.

**Test.** `test_export_waits_for_the_bandwidth_limit_of_a_purged_disk`.

**Cost.** One query a second for each connection without progress. On a limited disk, a hung block status request is noticed later.
