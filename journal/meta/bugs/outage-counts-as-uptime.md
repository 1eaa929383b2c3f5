# History expired during an outage

Date: 2027-01-09. Commit: 52412f0. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** Three of five nodes were down for longer than the retention. The first collection afterwards expired states that nobody could have restored meanwhile.

**Cause.** A controller persisted the uptime whenever it reached etcd.

**Fix.** It does not while it reaches no majority, while fewer than three nodes are up, or while more than two have failed and the health is `unavailable`. Uptime then stops
15 s beyond its persisted value, instead of 30 s.

**Rejected.** Stopping whenever the health is `unavailable`: a full cluster is, and needs expiry to recover.

**Test.** `UptimeStopsOnlyWhileHistoryCannotBeRestored` in `tests/sim`.

**Cost.** The controller pings every node once more each 10 s. Nothing expires during such an outage.
