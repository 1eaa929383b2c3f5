# A stalled state directory stopped every VM of a gateway

Date: 2027-01-09. Commit: aa15983. Status: fixed.

**Found by** a model testing the change that lets a process keep its attachment.

**Symptom.** While the file system of `--state-dir` was frozen, a new client stalled the running VMs until the thaw.

**Cause.** The attachment files were written and removed on the event loop.

**Fix.** Another thread runs those operations in order. The event loop waits up to 250 ms for one, so that a healthy file precedes the reply, and not at all while an earlier one is still running.

**Rejected.** A second directory on tmpfs needs another option, and gateways outside the packaged unit have no such default.

**Test.** `test_stalled_state_directory_stalls_no_client`.

**Cost.** One delay of 250 ms for each stalled operation that finds no other running. As on a full file system, a gateway that dies during the stall leaves outdated files. A gateway that starts still reads the directory on its event loop.
