# Two writers kept a large disk from being saved

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** Each process discarded its uploads 20 to 25 times.

**Cause.** Any lost commit destroyed all uploads.

**Fix.** A writer that loses a commit applies the other's manifests, cancels only the uploads of the disks in them, and commits again at once. The other's index still discards everything, so the writer that did not write the last index waits longer for the next. A passive loser was rejected: one `run --once` would have paused the service.

**Test.** `ALostCommitKeepsTheUploadsOfOtherDisks`, `EveryManifestRestoresUnderAllFaults`.

**Cost.** None.
