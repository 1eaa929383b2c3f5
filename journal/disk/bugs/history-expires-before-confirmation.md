# History expired before a forced recovery of etcd was confirmed

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the recovery of etcd.

**Symptom.** After `cluster recover --force`, the first fold of a disk expired its history by the recovered retention, before the operator could repeat a lost raise.

**Cause.** Only the controller's pass checked the unconfirmed recovery. Folds, restores and the removal of deleted snapshots did not.

**Fix.** `get_retention_policy` takes the `ExpiryState` as a required argument. A stream starts suspended, and follows the key until it is absent. Holds in the imported records were rejected, since they end by time.

**Tests.** `ForcedRecoverySuspendsExpiryUntilItIsConfirmed`.

**Cost.** Nothing in a cluster that has never been recovered. Otherwise one read per stream and per operation, and one per stream and second until the confirmation.
