# With a slow clock on the backup's host, `--time` restored later writes

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** With a clock 5 minutes behind, the restore had a write from 20 s after its time.

**Cause.** Manifests had the host's time.

**Fix.** They have cluster time, and at least that of their newest write. `BackupClock` falls back to the host if the server and the host both contradict the cluster by over 15 minutes. An index records when the next is due, so a manifest from the future stops no renewal.

**Test.** `BackupClockTest`.

**Cost.** One more hello per round.
