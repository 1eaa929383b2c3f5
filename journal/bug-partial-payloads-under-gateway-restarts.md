# Large writes starved on a saturated gateway that restarts

**Found by** `bench/fault_run --tls --seed 3662085779`, which a model ran. It first passed with a stall of 14.7 s against a limit of 15.

**How it showed.** A repetition at a load average of 60 to 95, on a build that logged every wait of over a second, failed: 11 disks had no reply for 120 s.
Their owner was receiving a payload for the whole life of each gateway process: 1 MiB, in the disk that was traced. No admission, put or read took over 5.3 s.

**Cause.** The gateway sent about 9 MB/s for 100 disks. Its channels took turns of 128 KiB, so a round took 1.4 s and a payload of 1 MiB needed 11 s.
The run restarts that gateway within 8 s, which discards every partial payload. The first run's logs fit this, but do not prove it.

**Fix.** A channel that has begun a buffer of over 128 KiB sends its rest, up to 1 MiB, ahead of the other bulk senders. Its write then waits for one round, and for its own credit.
Ordering whole sends by age was rejected on paper: after a restart, the last disk would wait for the whole backlog of all the others.

**Tests.** `LargeBufferWaitsForTheOtherSendersOnlyOnce`: the others sent 1 MiB each during such a transfer without the fix. `HugeBuffersDelayAnotherSenderByBoundedParts` bounds the cost.

**Cost.** On a saturated connection, a disk with large writes gets up to nine times the bytes per turn of one with smaller writes. Frames of up to 16 KiB still pass both. Latencies were not measured. The protocol is unchanged.

**Open.** A reply that consists of single blocks still takes turns, and a request that [outlasts every gateway process](bug-gateway-restarts-starve-request.md) by itself never completes.

[The runs](stalls-in-fault-runs.md) before and after.
