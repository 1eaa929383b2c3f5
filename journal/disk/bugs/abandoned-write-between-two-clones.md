# A dead client's writes are applied between two clones of `@now`

Date: 2027-01-09. Commit: 3b123b4. Status: limit.

**Found by** a model following the untried leads of earlier testers.

**Symptom.** A client without a gateway queued writes to a disk with `--max-iops 1`, and was killed. A clone of `vm@now` 0.2 s later had none of them, and one 2 s later had two.
None was acknowledged, and each clone is a state of the disk's history. 6a6ba3d has it too. In the simulator, writes that the network delays do the same through a relay and a gateway's TCP port.

**Cause.** `ClientConfirmation::needs_probe` asks for proof that a write's client is still connected only after a newer attachment has opened. Resolving `@now` opens none.

**Not fixed.** Nothing was implemented. The owner could count each resolution as a new attachment, and wait for the running probes before its fold. But every clone or export
of a running disk would then hold the next write of each TCP client until its earlier writes are durable and a probe has returned. A connection can also send only a few probes without a reply,
so a live client with a stalled write could be closed. An attachment id cannot serve as the counter: it would stop `restore-many` from reverting a restore.

**Workaround.** Open the disk itself once before the first clone. No write of a closed connection is applied after that.

**Test.** `AbandonedWriteIsNotAppliedBetweenTwoResolutionsOfNow`, which is expected to fail.

**Now a limit.** `docs/guarantees.md` states this behaviour, and `AbandonedWriteCanFollowAResolutionOfNowButChangesNoPastState` asserts it in place of the expected failure: a test that expects the impossible invites a harmful fix.
