# Restarts filled the log's device, and the node never started again

Date: 2027-01-09. Commit: f7bf925. Status: fixed.

**Found by** two models, testing the log and the store.

**Symptom.** Under light load each restart kept one more log file. On a 256 MiB device the tenth start failed with `ENOSPC`, and so did every later one. So did nodes whose log had once filled its device.

**Cause.** A start pinned the files of all scanned batches, folded or not, and listed them in its manifest. That manifest needed a free file, and a failed allocation kept the rest of the device.

**Fix.**

- A start reads the fold points and drops the folded batches before its manifest.
- A failed allocation is undone. Without an unpinned file, a full device gets a file with room for only a manifest.
- Without even that, the node starts as full, serves seals and reads, and retries every second. It publishes no high-water mark until it has written a frame. Only a node that has never had a log fails to start.

**Tests.** `RestartsKeepNoFileOfFoldedBatches`, `NodeStartsAndServesRecoveryWhileEveryFileHasUnfoldedBatches`. `DropsBatchesThatWereFoldedWhileItWasDown` required that the batches outlive
the start. It now requires the opposite, and `DropsBatchesWhoseFoldNoWriterReports` covers the periodic lookup.

**Cost.** One etcd read per 127 streams at a start. Not measured.
