# Pairs instead of ticks at low rates

Date: 2027-01-10. Commit: 69e6df07. Status: current.

**Problem (KI-71).** A stream of `mixed` has two writes per period of 2.8 ms. Waiting for [the tick](ticks-or-latency.md) takes 1.4 ms of a median of 3.2, and sending every write at once costs a tenth more CPU time.

**Idea.** A timer makes every entry wait. If an arrival sends the batch, that entry waits for nothing. For Poisson arrivals and equally many batches, a count of N gives 1 - 1/N of the mean wait of ticks.
That is a half for pairs, and little from four on. What it gives up is the phase: a log node no longer syncs three streams' batches together.

**Method.** A temporary build switched the policy every 0.7 s in running nodes, in shuffled order, and traced every request. `mixed` ran with 500 disks on eight cores and ext4.
A row has 38,000 or 48,000 requests. Other work shared the device and stalled it for up to 100 ms, so the p99 of 8 to 80 ms says nothing about a policy. The gateways' time was within 5 µs for all.

| policy | server threads, µs per request | batches; commits per request | write p50, p90 in ms |
|---|---|---|---|
| first run: ticks | 321 | 0.31; 0.46 | 3.47, 6.18 |
| ... but 128 KiB leave at once | 319 | 0.34; 0.60 | 2.97, 4.76 |
| three entries, 128 KiB or 1.5 ms | 335 | 0.36; 1.00 | 2.48, 4.30 |
| two entries, 128 KiB or 2.8 ms | 337 | 0.37; 1.01 | 2.19, 4.80 |
| two entries, 128 KiB or 1.5 ms | 345 | 0.41; 1.11 | 2.14, 4.13 |
| no wait | 376 | 0.60; 1.44 | 1.57, 4.10 |
| second run: ticks | 283 | 0.31; 0.45 | 3.10, 4.82 |
| **two entries, a coded batch or 2.1 ms** | 304, 298 | 0.38; 1.02 | 2.04, 4.52; 1.96, 4.46 |

An earlier run had 349 µs and a p50 of 2.32 ms for ticks of 1.4 ms, against 311 µs and 3.26 ms.

**Decision.** A stream of many disks pairs its entries from one to four per period. That recovers two thirds of the median for a third of the cost of not waiting.
**It is not free: 15 to 20 µs per request of `mixed`, or 3 to 4% of all its CPU time,** and twice the commits. So a stream keeps its ticks while its log takes 1.4 ms or more.
The wait is then a small part of the latency, and the device needs the shared syncs. From four entries per period on nothing changes, nor for fewer than four disks.

| not built | why, by computation |
|---|---|
| The first entry after a pause leaves at once, and later ones wait | For equally many batches, it has the mean wait of ticks. |
| A read sends the open batch instead of its heartbeats | The further batches take as many messages as the heartbeats did, and more commits. |
| The completion of the writer's own commit does not wake its loop | It saves 3 µs per request, and delays other input. |
