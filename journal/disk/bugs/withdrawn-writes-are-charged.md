# A withdrawn write delayed the next write of its disk

Date: 2027-01-09. Commit: 2521ae8. Status: fixed.

**Found by** a model that read the admission code while it examined [stalls in fault runs](../../testing/measurements/stalls-in-fault-runs.md). It did not cause those.

**How it showed.** In the simulator, after 20 withdrawn writes of 128 KiB, another disk wrote 2.7 MB before the disk's next write was admitted, instead of nothing.

**Cause.** A write that waits in the fair queue is charged when it enters. A gateway that restarts or reconnects withdraws it and sends it again, so each attempt moved it further back.

**Fix.** A write that leaves the queue without admission is refunded.

**Test.** `WithdrawnWritesDoNotDelayTheNextWrite`.

**Cost.** None is known.
