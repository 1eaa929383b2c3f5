# The steady state of 13 nodes

Date: 2027-01-10. Commit: aad86081. Status: recorded.

**Question.** Do 13 nodes stay level in bytes, memory and p99 for ten retentions of 120 s under 200 MB/s of real sizes, with two nodes destroyed? **It is unanswered.** No run of `bench/steady_state` at that rate finished,
because the 32-core machine ran builds and tests at load averages of 90 to 490 throughout. The longest run, at a quarter of the rate, degraded after its failures.

| commit | writes/s | retention | result |
|---|---|---|---|
| before 844bc4dc | 700 | 20 s | With one gateway, on six shared cores. It ended with the health `ok`, but failed all three limits: after the failures the p99 was 3 to 13 s. |
| 844bc4dc | 7,000 | 120 s | It served about 5,000 writes/s, and 1,100 during its second cycle. Stopped after 3 minutes. |
| before 51da8d87 | 700 | 20 s | It kept its rate and 1.1 to 1.4 GB through both failures. All nodes then stalled in the ninth retention, and the summary failed for lack of samples. |
| 7b525978, aad86081 | 700 and 7,000 | 60 and 120 s | Four runs with TLS got under one core. Two timed out in the fill, and two were stopped. |
| aad86081 | 7,000 | 120 s | Without TLS it served 4,800 writes/s. Stopped after 2 minutes, for lack of memory. |
| aad86081 | 1,750 | 120 s | Below. |

## A quarter of the rate

    bench/steady_state /dev/shm/DIRECTORY --no-tls --rate 1750 --fill-mebibytes 16

The script ended its load generator after 900 s, by a timeout of all commands. So there is no report with latencies, and the logs were deleted. These figures come from the printed samples, and assume writes of 30 KB.

| | 10 to 110 s | 240 to 480 s | target |
|---|---|---|---|
| stored GB | growing | 13.3, rising from 12.3 to about 14 | level |
| per retained byte, of data that LZ4 compresses 1.86 times | | 1.4 | 1.15 at 2×; **missed** |
| CPU time of whole nodes per written block, µs | 110 | 220 | |
| copies per written block | 0 | 1.3 | |
| marks per written block | 0 | 5.5 | 12 |

The stores' own CPU time was lost with the report. zstd was not measured.

**After the failures.** The first node was destroyed and removed at about 495 s, and the second at about 615 s. From 495 s on no survivor was copied, and from 596 s on nothing was marked.
The writes fell from 1,750/s to 1,100 at once, to 650 by 720 s and to about 100 by 890 s. The stored bytes rose to 17.8 GB. The nodes used about two cores in all, and a sample of their status took 10 to 20 s instead of 1 to 2.

The cause is unknown. The load generator, the gateways and the sampler shared one scheduling group, which the machine had starved in other runs. But the load average fell while the rate did, and starvation would not explain a cycle without progress.
So this may be a bug in repair or collection after a removal. The next step is this run on a quiet machine, with its logs.
