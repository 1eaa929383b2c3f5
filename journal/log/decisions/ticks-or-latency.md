# Ticks or latency, and what makes the p99 of `mixed`

Date: 2027-01-10. Commit: ad20f02. Status: current.

At the rate of `mixed`, [pairs](paired-entries.md) have since replaced ticks on a fast log.

**Problem.** The write p50 of `mixed` is 3.4 ms, against 2.2 in de1f7e8, and its p99 is 9 ms, where the target is 5.

**Method.** A temporary build switched the policy every 1.5 s in running nodes, and traced each write in the load generator, the gateway and the owner. It ran on quiet 32-core VMs without AVX-512, where the five nodes share one virtual disk.
`mixed` had 500 disks and 2 GiB of filled data. A row has 42,000 to 66,000 requests. CPU time is that of the server threads, and includes the tracing.

## Policies

| `mixed`, first run | server threads, µs per request | batches; commits per request | write p50, p99 in ms |
|---|---|---|---|
| **ticks of 2.8 ms** | 375 | 0.30; 0.45 | 3.6, 12.8 |
| ... but a write from 64 KiB on waits for none | 390 | 0.36; 0.68 | 3.2, 8.8 |
| ... and no commit barrier, and coding from 256 KiB on | 385 | 0.36; 0.80 | 3.3, 9.3 |
| ticks of 1.4 ms, with that exception and no barrier | 440 | 0.48; 1.13 | 2.5, 8.0 |
| **no ticks** | 433 | 0.60; 1.36 | 1.9, 11.7 |
| ... and coding from 256 KiB on | 430 | 0.60; 1.32 | 1.9, 47 |
| ... and one batch in flight | 424 | 0.50; 1.33 | 2.2, 12.5 |

| three further runs | server threads, µs | p50, ms | p99, ms |
|---|---|---|---|
| ticks | 389, 383, 357 | 3.4, 3.4, 3.4 | 9.9, 8.7, 8.7 |
| ... but a write from 128 KiB on waits for none (third run) | 367 | 3.3 | 8.2 |
| no ticks | 482, 472, 427 | 1.9, 1.9, 1.8 | 10.6, 9.1, 7.5 |

| one run each | period | server threads + gateways, µs | write p50, p99 in ms |
|---|---|---|---|
| 4 KiB with 30% reads, 20,000/s | 2.8 ms | 111 + 70 | 3.1, 6.4 |
| | 1.4 ms | 135 + 83 | 2.2, 4.5 |
| | none | 160 + 78 | 1.6, 5.6 |
| 4 KiB writes, 37,500/s | 2.8 ms | 47 + 25 | 4.3, 10.8 |
| | ... without the barrier | 46 + 24 | 4.3, 13.5 |
| | 1.4 ms | 59 + 34 | 2.7, 8.3 |

**Ticks stay the default.** Without them `mixed` takes 60 to 90 µs more per request, about a tenth of all its CPU time, and three times the commits, and its p99 is no better. The median nearly halves, which a user may prefer,
so `low_write_latency` turns them off. No variant in between had both gains.

## The p99

These are the mean stages, in ms, of the third further run with ticks. The tail is the writes between the percentiles 98.5 and 99.5.

| stage | all writes | the tail |
|---|---|---|
| from the due time until the gateway sends | 0.3 | 1.0 |
| until the owner has the whole write | 0.3 | 1.4 |
| compression | 0.1 | 0.1 |
| waiting for the tick | 1.2 | 1.6 |
| **from sending the batch until it is durable** | 1.4 | **4.3** |
| the reply | 0.3 | 0.6 |

- **My guess had been large writes.** Only a tenth to a fifth of the tail has 256 KiB or more.
- **Half of the tail is replication.** A commit has a median of 0.5 ms and a p99 of 2.1 ms. A batch can wait for the running commit too, and needs the slowest of three or four members, whose device also takes the writes of five stores.
- **New memory adds about 1 ms on a fresh VM.** The server threads spent 22 ms per second in iterations of over 4 ms, mostly in page faults. After another process had touched the VM's memory once, that was 4 ms, and the p99 fell from 9.9 to 8.7 ms.
  On tmpfs, where every stored byte is new memory, the p99 was 10 ms although commits took 0.1 ms.
- **Reads have a p99 of 5.2 to 6.1 ms** without any tick or commit. The load generator itself is over 2 ms late for 10 ms per second.

So no policy of the log reaches 5 ms on this machine. Separate devices for the five logs have not been measured.
At 15,000 requests/s every variant stalled for 12 to 15 s, with commits of up to 50 ms at their p99; the cause was [the fair queue](../../disk/decisions/overdue-writes.md).

## A few disks

Starting ticks at one write per period, not two, also made a lone disk with 500 writes/s wait for them. In single runs of `bench/isolation`, its p50 was 2.7 ms against 1.4 in de1f7e8, and 4.5 against 2.2 beside a sequential writer.
At that rate ticks pay only by sharing syncs with other streams, which a writer cannot see. So it takes the number of its own writing disks as a sign of the cluster's load: with fewer than four in a sample of 45 ms, ticks start at four writes per period.
Three later runs on another VM gave 1.2, 1.3 and 0.8 ms alone, and 2.4, 2.3 and 2.1 ms beside that writer. A thread of `mixed` has about 15 such disks by computation, so it keeps its ticks.
