# Open problems

Unfinished work, and failures without a test. Delete a line when it is fixed. Bugs with a test are [known issues](../../README.md#known-issues).

## The acknowledgement path

- A write costs [0.36 to 0.48](../bench/measurements/figures-of-ef09c84.md) times what it did in af1c1a6, not a third; `mixed` costs 0.7 and `database` 0.8, not half; and one hot disk has not
  reached 80,000 writes/s. [The profile](decisions/acknowledgement-path.md#the-distance-to-the-floor) is flat.
- Sixteen disks at queue depth 32, in plaintext on tmpfs, are slower than in af1c1a6. Alternating runs of 6 s with incompressible data took 17,600, 18,200 and
  18,800 writes per CPU second against 22,900, 22,800 and 24,000, at 173,000 against 235,000 writes/s. About 3 µs of that is [on the server thread](measurements/work-per-tick.md#the-remaining-distance); the rest is unexplained.
- With five nodes on one virtual disk, the p99 at 37,500 writes/s is [7 to 9 ms](measurements/work-per-tick.md#what-makes-the-p99), not 5.
- The production benchmark's p50 is 0.4 to 0.9 ms [higher than in af1c1a6](../bench/measurements/figures-of-ef09c84.md). The p99.9 of `database` writes was [higher too](../bench/measurements/figures-of-aa17c5d.md),
  and has not been compared since [the gateway's pauses](../runtime/measurements/latency-outliers.md) were shortened.
- The first read after a second without reads can wait for one period.
- Ticks were measured only on one host. Clocks that differ by over 0.5 ms should cost shared syncs, and nothing else.
- The write p99 of `mixed` is [8 to 9 ms](decisions/ticks-or-latency.md#the-p99), not 5; [the device and large writes](measurements/tail-of-mixed.md) make it. A 4 KiB write takes [about 73 µs](decisions/direct-appends.md) in the nodes, not 33.
- Without AVX-512 and on a shared virtual disk, one disk at depth 256 took about 50,000 writes/s, not 100,000, and a lone `database` writer's median was 0.47 ms, of which a commit took 0.25.
- A lone writer still makes four loops poll, for about 1 ms of CPU time per write. Without polling its median was 0.69 ms instead of 0.48. Polling only on the owner has not been measured.
- The periods of 1.4 and 0.7 ms above 40 writes per batch, and one disk's highest rate, have not been measured since the tick follows the number of writes.
- [Pairs](decisions/paired-entries.md) cost 3 to 4% of the CPU time of `mixed`, and one run of 5,000 writes of 4 KiB per second cost 6% more.
- A server thread compresses a large write in one step, after its last byte: 1.8 ms for 1 MiB. Compressing it while it arrives could hide about 1 ms.
- A node takes a second server thread by the first one's CPU time. On contended processors that thread can also wait for a third of the time, and the log node waits with it.

## Structure

- `BatchReplicator` has more than one job. Beside sending batches, it runs the ticks, renews the lease with heartbeats, and tracks the dominant failure domain. The last two share only the members' state and the responses with the sender, and could be classes of their own.
