# On saturated devices, a quiet disk's writes waited for seconds

Date: 2027-01-10. Commit: 3ff248bc. Status: fixed.

**Found** in the simulator, and shown by a model testing saturation (KI-89): on five devices of 6 MiB/s, a quiet disk's median write took 3 s, and its longest stall 11 s.

**Cause.** The log is first in, first out, and a stream could have 4 to 8 MiB in flight at any rate.

**Fix.** That bound [follows the log's delay](../decisions/windows-from-measured-delay.md), and one small write per disk passes it.

**Tests.** `QuietDiskWaitsAtMostHalfASecondOnASlowDevice`, which was expected to fail, and `AdaptiveWindowTest`.

**Cost.** A new stream needs three round trips to reach its full bound. A quiet disk's writes of over 8 KiB still take their turn in the fair queue.
