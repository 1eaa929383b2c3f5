# The fault run passed with stalls of 108 s

Date: 2027-01-09. Commit: 9d51ce0. Status: fixed.

**Found** by a model reading [the results of earlier runs](../measurements/fault-runs-with-stripes.md#runs).

**Cause.** Only the clients' timeout of 2 min limited a stall, and nothing limited the last repair or a collection.

**Fix.** The run finds each disk's stalls in the histories, and subtracts the time in which a fault kept processes down. More than 15 s fails it, and the message names the disk and the times.
Restarts of nodes and of the gateway count as stall. Repair and each collection get 240 s after the last fault. The scheduled run has only these two limits, since its faults never pause.

**Test.** `test_stall_excludes_outages_idle_time_and_time_with_replies` covers the measure.

**The stalls themselves are not explained.** None of over 15 s occurred in [two runs](../measurements/repeated-fault-runs.md) at a fifth and 0.3 of the default rate, so no test can show one. Both came close to the limit:

| seed | stall without outage, s | when |
|---|---|---|
| 1923850621 | 13.0 | The only upgraded node and another had been killed, and nodes of af1c1a6 took over. The gateway resumed that disk after 15 s; why is not known. |
| 2069775819 | 13.1 | All nodes restarted, at a load average of about 100. |

So an overloaded machine, or the default rate, may well fail the new limit.
