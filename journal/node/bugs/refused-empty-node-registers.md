# The refused start of a third empty node changed the cluster

Date: 2027-01-09. Commit: 8b0c5b3. Status: fixed.

**Found by** a model testing the fixes of the store.

**Symptom.** Three nodes were started on empty data directories, and [the third was refused](compaction-onto-empty-directories.md).
Its former directory was then refused as superseded. After all three had returned, a disk waited for `accept-loss` although no write was lost.
Under `Restart=always` the refused node never became `lost`, so nothing was repaired, and the status gave no reason. A `confirm_empty` that a start did not need stayed in place.

**Cause.** The store decided on the refusal when it opened. By then the process had answered probes, registered as up, raised its generation and recorded the loss of its log.

**Fix.** A process that finds a store directory without an identity makes the same compare-and-swap on `store/refills` before it listens, registers or opens its store.
A refusal writes only that key and the node's start error, which the status shows. The store repeats the decision when it opens, and then finds the node listed. A node that becomes ready deletes `confirm_empty`.

Rejected: opening the store before the registration delays the log of every start by the store's recovery. A check that only reads would let three simultaneous starts pass.

**Test.** The last three of `test_empty_directories.py`. `StoreCluster` now confirms empty directories only in tests that ask for it. Both `ExcludedDeviceTest`s then showed a wrongful refusal:
beside a left-out device, a remaining directory without objects counted as empty. It no longer does.

**Cost.** Each start reads the identity files once more. A node with an empty store directory does not listen until etcd answers. Not measured.
A start that is admitted and then fails for another reason counts as one of the two until the node has run.
A directory that has an identity of another store and no objects is still refused only after the registration. No start of this release leaves one unlisted, but an interrupted start of an older release can.
