# A second recovery while the log opens stalls disks (KI-70)

Date: 2027-01-10. Commit: 975d426. Status: fixed.

A node that restarted for a recovery while it was opening its log passed on the handover that it had received. If it had already registered a start, its next process saw a gap in the start counts, and rejected the handover.
With two nodes missing, a takeover then waited for them.

Counting the skipped starts in the handover would accept the start of another process with the same id, when a commit's outcome is unknown. So the registration records which handover it has verified, and the next process accepts that one again.
A log that finishes opening after its handover has been passed on stops at once. `SecondRecoveryWhileTheLogOpensDelaysNoTakeover` is the test.
