# The old process of a replaced node overwrote its successor's store record

Date: 2027-01-09. Commit: 6b0446a. Status: fixed.

**Found by** a model testing the core with real processes.

**Symptom.** A cut-off node was replaced under its id, and the partition healed. Both processes published their write marks. When the old host restarted it found its own record, reported no loss,
and lacked what only its successor had stored. From health `ok`, two wiped nodes then lost data.

**Cause.** After a failed comparison, a publication adopted the current revision and wrote again.

**Fix.** Once a process has published, only another process can change that key. A store that finds it changed logs an error, publishes nothing more, refuses writes and reports a failed device. Its next start finds
the other's record and is refilled. A conflict with another store during the start is reported as a loss.

Rejected: exiting. A supervisor would restart the old process, and the two would keep taking the id from each other.

**Test.** `LostPackTest.ReplacedProcessDoesNotOverwriteTheRecordOfItsSuccessor`.

**Cost.** None. If a process of an older release overwrites the record, the newer one is the one that stops.
