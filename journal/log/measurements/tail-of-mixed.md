# The tail of `mixed`, and two changes to the commits that were rejected

Date: 2027-01-10. Commit: ddbd3041. Status: recorded.

**Method.** As for [pairs](../decisions/paired-entries.md): a temporary build traced every request, and switched variants within one run. Five nodes had eight cores, and shared one virtual disk with compilers and other clusters.
Block tracepoints were not available, so the device's stalls of 20 to 100 ms, which hit all five nodes at once, could not be attributed.

## From sending a batch until it is durable

Means in ms for the slowest member, over one run of 70 s with all policies.

| percentiles | total | until the member has it | the running commit | its own commit | the response |
|---|---|---|---|---|---|
| 40 to 60 | 0.95 | 0.15 | 0.26 | 0.45 | 0.08 |
| 85 to 95 | 2.36 | 0.45 | 0.68 | 1.03 | 0.19 |
| 98 to 99.5 | 5.54 | 0.95 | 1.87 | 2.33 | 0.35 |

- **Three quarters of that tail is the device.** A commit's p99 was 2.1 ms even below 8 KiB.
- **Large writes alone put the p99 near 5 ms.** Of the writes, 1.2% have 512 KiB or more. Without any wait, 512 KiB took 4.5 to 5.4 ms: 0.3 in the client, 1.1 to the owner, 0.9 to compress and hash, 2.0 to replicate and 0.3 for the reply.
- **Long steps of folds are no cause.** The five server threads spent 30 ms per second in iterations of over 2 ms. About 60% of the samples in those were first touches of huge pages, and nearly none were in the fold.
- **Switching files is no cause.** A node did so once in 900 commits.

## Two frames in flight

| | one frame | two |
|---|---|---|
| `mixed` with pairs: write p50, p90 in ms | 1.96, 4.46 | 1.72, 3.62 |
| ... commits per request; server threads, µs | 1.04; 298 | 1.17; 299 |
| `database`: requests in equal time; server threads, µs | 85,000; 97 | 87,400; 101 |

Four frames were no better than two. **Rejected:** a later frame would no longer prove that its predecessor was synced, so damage to the last *two* frames would pass for a torn write.

## A pause between the commits of a busy device

On 13 rented machines, the log committed for 63% of the time. The variant paused for up to 2.8 ms after a commit, until commits took 35% of the time, unless a batch was synchronous.
With `mixed` at 10,000 requests/s, commits fell from 0.20 to 0.14 per request, the p50 rose from 5.9 to 7.7 ms, and the server threads took 234 µs instead of 235. **Rejected.**
By computation it would save 2% of those machines' CPU time, most of it in the kernel.

## Against de1f7e8

`mixed` with 500 disks, 2 GiB of filled data and caches of 32 MiB, on the same eight cores and shared disk. The builds alternated. The first two runs lasted 15 s, and the others, of a later commit, 20 s.

| | with pairs and logged large writes | de1f7e8 |
|---|---|---|
| requests per CPU second | 1,670, 1,812; 1,657, 1,757, 1,682 | 1,237, 1,254; 1,219, 1,257, 1,263 |
| write p50, ms | 2.21, 1.87; 2.46, 1.78, 2.14 | 1.81, 1.98; 2.43, 3.04, 2.14 |
| write p99, ms | 15.2, 18.4; 25.9, 7.2, 10.2 | 11.5, 15.6; 15.5, 19.2, 15.6 |
| write p99.9, ms | **110, 105;** 53, 13, 16 | 23, 65; 32, 48, 55 |
| device bytes per client byte | 2.79, 2.79; 2.76, 2.73, 2.51 | 2.90, 2.85; 2.72, 2.78, 2.73 |

The medians of the p50 and the p99 are equal within the noise. The two p99.9 above 100 ms were not traced. **A p99 of 5 ms is missed.**
