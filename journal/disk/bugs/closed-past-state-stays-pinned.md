# A closed past state kept its disk's history from collection

Date: 2027-01-09. Commit: 8c5d2c2. Status: fixed.

**Found by** a model reviewing the fix of [unpinned past states](open-past-state-is-unpinned.md), which removed the one-hour bound on this leak.

**Symptom.** A client closed `disk@N` while its gateway restarted, or while the serving node hung. The pin stayed, and 210 MB of expired history with it.

**Cause.** The keeper dropped a closed Unix connection at once, so no gateway detached it. A gateway sent `NBD_CMD_DISC` once, and ignored a failure.

**Fix.** The keeper holds closed connections for 10 s after a gateway has ended, and the next gateway detaches them without replaying their requests.
A gateway whose `NBD_CMD_DISC` is not confirmed by the end of the server's output resumes the attachment and repeats it, up to 8 times.

**Rejected.** Restoring the one-hour bound, which let collection remove the blocks of an open export.

**Still open.** The pin stays if the gateway is down for longer, or ends before the confirmation. No command releases it before its disk is purged.

**Tests.** `tests/cluster/test_past_state_pins.py`; that of the long outage is expected to fail.

**Cost.** A keeper without a gateway ends up to 10 s later. No format changed.
