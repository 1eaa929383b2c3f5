# A former owner whose clock stopped can serve a stale read

**Found** among the stated assumptions, by a model listing the promises. Open.

**Symptom.** In the simulator, an owner is frozen and cut off, and its monotonic clock stops. A successor acknowledges a write. The former owner resumes, and serves the old
bytes on a connection that is still open, for up to the rest of its lease. It has not been shown on real processes, whose clocks run while they are stopped.

**Cause.** A read checks a lease against the local clock.

**Why it stays open.** To a machine whose clocks all stopped, as in a paused virtual machine, no time has passed, so no local check can notice. `CLOCK_BOOTTIME` would cover only a
suspend that the kernel knows of. The one complete fix is to confirm each read with three log nodes. That adds a network round trip to every read, cached ones included, and makes
reads wait for any slow log. It was not built. Writes are not affected, and neither are a gateway's own writes and reads, since it uses one connection at a time.

**Test.** Expected to fail: `FormerOwnerWhoseClockStoppedServesNoStaleRead`.
