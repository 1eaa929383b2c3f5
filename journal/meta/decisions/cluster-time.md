# Cluster time and uptime

Date: 2027-01-08. Commit: 9585cb2. Status: current.

## Problem

Users restore to a time that they read from `date`, so timestamps must match good host clocks to about a
millisecond. History expires after 72 h, and no wrong clock may shorten that. Every write reads the clock.

## Wall time

| option | outcome |
|---|---|
| Each host's clock | One wrong host misdates every disk that it owns. |
| Median of a random sample of peers | Bounded cost, but with skewed hosts each node steers to a different value in each round. |
| Median of the same seven nodes (lowest ids that are up) | Chosen. All nodes share one target; at 200 nodes a reference node answers 40 requests a second. |

- A sample is an interval, since the peer read its clock somewhere in the round trip. The midpoint would add up to
  half of a loaded loop's latency as noise. The estimate is instead the point of the interval closest to the host's
  own offset. On one host that is the host's offset itself, whatever the latency.
- A synchronized clock slews by at most 500 ppm, and only toward the median of a majority of the reference nodes.
  The price: if most hosts are stepped by one second, cluster time takes 33 minutes to follow. Restarting all nodes
  together adopts the new time at once.
- A starting node adopts the time of any synchronized peer. The first idea was to let a node without such peers
  declare its own clock synchronized. Then the first node of a cold start imposes a wrong clock on all the others,
  for years at that slew rate. A node now needs three hosts' readings, as it needs three nodes to accept a write,
  and [they must agree](../bugs/minority-sets-cluster-time.md).

## Uptime

| option | outcome |
|---|---|
| The controller adds its elapsed time to a counter | Two controllers count time twice. |
| Read the persisted counter only | Stamps lag by up to the persist interval, and a stamp that lags makes its entry look older. |
| Each node extrapolates, and all take the maximum | Chosen. The maximum of lower bounds is a lower bound; the controller persists its reading, never an increment. |

Extrapolation runs 0.1% slow, to cover fast oscillators, and stops 15 s beyond the persisted value. Without that cap,
a node that was cut off during a long etcd outage, in which all others restarted, could return with hours that the
others never counted, and their recent stamps would age at once. With it, that case can age a stamp by 15 s at most,
and expiry still needs the wall time to agree. Time without a controller or without etcd only delays expiry.

A reading is a sequence lock over five words, and writes no shared memory.

## Tests

`tests/meta/synchronized_clock_test.cc`, in the simulator. With all five clocks stepped by 100 h in either direction,
cluster time stays within 50 ms of true time for the next minute; without rule `meta.clock_only_slews` the test fails.
With two of five clocks wrong by 1,000 h it stays within 3 ms, which allows for the simulated oscillators' drift.
