# A store that failed to open kept its node from ever becoming lost

Date: 2027-01-10. Commit: a05eeecb. Status: fixed.

**Found by** the model that fixed [the same for the log](unopened-log-prevents-loss.md), by reading.

**Cause.** On a device that passes the probe but fails the store's I/O, the node answered pings and then exited. Each restart reset `lost_after`, so its data was never repaired elsewhere.

**Fix.** The node stays in its start, and tries again every 1 to 15 s. It reports the error as a device of the store that has been stalled since the first attempt, for which controllers of earlier releases declare it lost too.
It still exits if a device fails its probe, because the next start leaves that out.

**Test.** `test_node_whose_store_cannot_be_opened_becomes_lost_and_returns`.

**Cost.** Such a node no longer exits, so its supervisor sees no failure. The status and the log name the error.

**A long rebuild of the index** was feared to make a node lost. By reading, it does not: the node answers the controller meanwhile, and a service is blocked only once its node says that it works.
