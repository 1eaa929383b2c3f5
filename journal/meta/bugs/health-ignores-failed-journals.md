# The health was `ok` while two nodes could not write their metadata journals

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing recoveries and upgrades.

**How it showed.** The loss of one other node then stopped its disks, and the health was only `degraded`.

**Cause.** A holder only logged its error, and the status counted no holders.

**Fix.** A node reports the error, and whether it can acknowledge, which it cannot before its first listing either. The status counts those that can. A failed holder keeps trying without requests, so the report ends with the fault.

**Tests.** `HolderReportsUnwritableFilesUntilTheyWork`, `ExplainsEveryDepartureFromOk` and `test_node_with_an_unwritable_metadata_journal_is_reported`.

**Cost.** After a restart the health is `ok` only once the node has listed etcd.
