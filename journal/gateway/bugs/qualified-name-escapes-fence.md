# A client of `NAME:ID` escaped its fence by `disk reconnect`

Date: 2027-01-09. Commit: 8c5d2c2. Status: fixed.

**Found by** a model reviewing the fix of [reconnecting clients](reconnecting-client-escapes-fence.md).

**Symptom.** A fenced QEMU that had opened `NAME:ID` overwrote the restored state after `disk reconnect NAME`.

**Cause.** The gateway stored the attachment under `NAME`, and looked it up under the requested name.

**Fix.** The lookup accepts `NAME`, and `NAME:ID` with the attachment's disk id.

**Rejected.** Storing the requested name, which a replay buffer does not keep.

**Test.** `test_fenced_client_of_a_qualified_name_stays_fenced_after_disk_reconnect`.

**Cost.** None.
