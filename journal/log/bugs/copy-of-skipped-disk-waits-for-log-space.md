# Writes never resumed after a store outage had filled the log

Date: 2027-01-09. Commit: 61ed002. Status: fixed.

**Found** by a model testing the [skipping of disks](../../disk/bugs/unfoldable-write-stops-its-stream.md), which caused it.

**Symptom.** The three holders of a block were unreachable for 30 s, while a disk that needed it filled logs of 200 MiB. Nothing was folded or acknowledged afterwards, until the owner restarted.

**Cause.** Every fold first waited, without a timeout, for the copy of the skipped disk's entries. The copy waited for log space that only that fold could free.

**Fix.** A copy is abandoned after 5 s without a new stream or a durable batch. For the next 15 s the disk is folded like any other, so the fold succeeds once the block is back. The controller deletes the abandoned stream.

**Second fix.** While the block stayed lost and the log had no space for the copy, the other disks of that server thread were not folded. The entries now [go to the store](../../disk/decisions/fold-frees-the-log.md), and the copy is deleted.

**Tests.** `FoldsResumeOnceTheBlockReturns`, and `DiskWhoseCopyDoesNotFitInTheLogStopsNoOtherFold`.

**Cost of the first fix.** A log that stalls for 5 s during a copy stops the other disks' folds for 15 s more. Each attempt can fill the log until its stream is deleted. Not measured.
