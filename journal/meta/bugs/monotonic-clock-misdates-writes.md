# One node's monotonic clock misdated its writes

Date: 2027-01-09. Commit: 3c1e0ef. Status: fixed.

**Found by** a model testing the core. With all wall clocks right, one node's monotonic clock ran 1.5% slow, or stopped for 29 s. Its writes were stamped that much early, and a restore by time contained later writes.

**Cause.** Cluster time is an offset from the monotonic clock, and followed the hosts at 0.05%. A running node ignored the cluster times of its peers.

**Fix.** A node steps to the median of its peers' cluster times if that is certainly over 100 ms away, whatever the round trips took, and is closer to the hosts' median.
A jump of wall clocks moves no peer, so it is still not followed. After a step of over 1 s the node records [a period of doubt](clock-error-has-no-bound.md) for the writes since its previous sample.

**Test.** `FollowsItsPeersIfItsMonotonicClockLosesTime` in `tests/meta`.

**Cost.** None measured. Such a node's timestamps can still be off by about 0.2 s, and a stop is noticed at the next sample.
