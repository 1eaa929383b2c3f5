# Listing a new device first abandoned the log

Date: 2027-01-09. Commit: f7bf925. Status: fixed.

**Found by** a model testing the operator's tools.

**Symptom.** After a new directory was put first in `data_directories` on all nodes, they started with empty logs, and a disk needed `accept-loss`. The files were intact in the second directory.

**Cause.** The check for a moved log read only the present first directory.

**Fix.** If the configured log directory is empty, the node reads the log's location in every data directory, and refuses to start while one of those has files. A node that has already run with
the new order still starts, since its former log is obsolete.

**Test.** `RefusesANewFirstDirectoryThatWouldLeaveTheLogBehind`.

**Cost.** None.
