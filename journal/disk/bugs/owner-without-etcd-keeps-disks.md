# A node that alone lacked etcd kept its disks

Date: 2027-01-09. Commit: 82c9081. Status: fixed.

**Found by** models testing the log and recording histories.

**Symptom.** While one node's packets to etcd were dropped, its disks could not be opened, restored or moved. The health was often `ok`.

**Cause.** An owner counted as alive while its log accepted batches.

**Fix.** Each server thread with a stream reads etcd every second, and its probe response says when that has failed for 3 s. The controller takes the stream over once this
has lasted for 7 s in which it reached etcd itself. The node's report names the fault.

Rejected: adding the time to the log's stall, which would fence healthy owners at the end of an outage of etcd itself.

**Tests.** `OwnerThatAloneLacksEtcdLosesItsDisks`, `OwnerKeepsItsDisksIfEtcdReturnsToItLast`.

**Cost.** One read per second and stream; not measured. The takeover closes that owner's connections without a gateway. `ProbeResponse` has a new field, which an older owner does not set.
