# Two paused owners

Date: 2027-01-10. Commit: 53bfe6ba. Status: recorded.

This was an attempt to repeat [the stall of 5 s](../../bench/measurements/figures-of-aad86081.md#reads-bursts-isolation-and-failures) (KI-113). It did not recur, and its cause is still unknown.

| | runs | longest stall, ms |
|---|---|---|
| `bench/failover --rate 15000 --seconds 9 --setup-seconds 3 --scenarios pause-two-owners`, on 8 cores with 5% steal time and tmpfs | 10 | 257, 260, 271, 286, 294, 295, 296, 303, 327, 340 |
| `PausedOwnersTest`, which draws the two nodes, the moment and the state of the folds | 500 seeds | at most 261 |

Three of the ten real runs miss the target of 300 ms. The lease of 200 ms is most of each stall.

By reading, every request of the sealer and of the recovery is hedged or needs only a quorum. Other timeouts of 5 s are on the path: a gateway's attempt, a store read, the metadata journal's wait and an etcd request. None of them expired in these runs.
