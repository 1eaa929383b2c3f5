# Repair with a guaranteed rate

Date: 2027-01-08. Commit: 61a7029. Status: current.

## Problem

Under load a sender had two batches in flight and paused for as long as each took. On a network with 2 ms round trips that was
3 to 5 MB/s, or 41 hours for one of the customer's nodes. Both surviving holders of a partition also took it in the same order, so
with one partition each they would have sent everything twice. The target is 75 MB/s per sender, with p99 within 1.25 times.

## Design

- **Steps.** A node lists 65,536 hashes from any number of partitions, probes all receivers at once in hash order, reads the
  missing objects in file order, and sends 16 MiB at a time. So the round trip no longer bounds the rate.
- **Order.** The table counts the copies that each partition has lost. Comparisons after a restart come first, since they are short,
  then partitions with one copy, with two, and rebalancing.
- **Passes.** A large partition has six ranges, and each owner takes them in three passes, in an order that depends on its slot.
  Whichever owner is new, the other two send half each, and then only probe the rest.
- **Rate.** Repair's share of the device's time, 23%, rises up to 71% while its reads and writes are below 300 MB/s. That is [superseded](../../runtime/decisions/work-conserving-device.md): it no longer pauses.
- **Estimates.** Bytes left are the unchecked part of each range, weighted by its pass. The time is the slowest node's.

## Measurements

`bench/production DIRECTORY --scenarios repair` kills one node under the production load, and removes it 18 s later. The rate is the
bytes sent, per sender, from the removal until full redundancy or the end of the load. Every row is **one run**.

| code | machine, writes/s, bytes lost | MB/s | p99 before, during; ms |
|---|---|---|---|
| steps without any pacing | loaded VM, ext4, 8,000, 0.6 GiB | 32 | 13.5, 11.9 |
| a fixed share of 23%, 32 reads per step | the same | 6.6 | 14.2, 26.1 |
| guaranteed rate, 128 reads per step, file order | the same, with load averages of 40 to 60 | 11, 14, 28 | 22, 50; 24, 18; 8.8, 7.3 |
| the same with 3+2 stripes, on tmpfs; on ext4 | loaded VM, 8,000, 0.3 GiB | 21; 18 | 18, 248; 23, 80 |
| before all this | quiet VM, ext4, 10,000, 1.6 GiB | 15.7 | 6.4, 8.6 |
| now | the same | 18.6 | 14.5, 19.1 |
| now | quiet VM, tmpfs, 37,500, 2.1 GiB | 34 | 16.2, 12.7 |

**The target is missed.** On loopback, where the old code did not wait for round trips, the gain is small; repair had not yet been
measured between machines. The p99 before the repair is that of a cluster with a dead node, and why it is higher than with the
earlier code is not known.

What limits the rate is not established either. An object of 2.1 KB is one random read, so 75 MB/s is 36,000 reads a second. The
five senders shared one virtual disk, and their 44,000 objects a second are near the 53,000 that one process alone read from it. On tmpfs
each node also received as much as it sent, and handed off 18 s of stand-in copies.

On a store of 100 M objects of 16 bytes, on tmpfs and a loaded VM, `local_store_benchmark` listed, read and verified 147,000 objects a
second at 8.1 µs each, and listed and probed 1.0 M a second at 0.9 µs. So the size of the index is not the limit.

## Stripes and real machines

Later runs had six rented 4-core nodes and three clients, with TLS, 37,500 writes/s and a network of 130 to 230 MB/s.

| layout, bytes lost | MB/s per sender | while locators are repaired too; afterwards |
|---|---|---|
| three copies, 5.4 GB | 24, steadily | |
| 3+2 at d7a9d40, 3.3 GB | 38 | 28; 66 |
| 3+2 with locators as keys, 3.2 GB | 41, 41 | 33; 60 to 70 |

A typical second's p99 was 20 to 30 ms before the repair and 28 to 45 ms during it; at d7a9d40 some seconds reached 2.6 s. Three limits showed:

- **Fragments ran at half their rate beside the locators.** Each fragment's read was a device step, which is charged the event loop's latency,
  and each of eight transfers also waited for its deferred commit. A transfer now ends before its put, and the reads are bounded in number.
  Under load, a limit of 120 MB/s replaces the steps.
- **The last groups ran on few receivers,** at about 28 MB/s per sender for a fifth of the time. At 200 nodes only 55 replace the lost one, and each would have to
  receive 258 MB/s. So any holder of a stripe now decodes, from sources in random order, and returns only the fragment.
- **Placement ignored what two nodes share.** Ties now go to the node that shares the least with the other members. In a new table of 200 nodes,
  49 of 19,900 pairs share two partitions and none more. They share 2.8 groups on average, 1,801 pairs four, and 20 five.

On tmpfs of a quiet 32-core VM, at 37,500 writes/s and with 1.2 GiB lost, two variants ran side by side three times:

| | MB/s per sender | p99 before, during; ms |
|---|---|---|
| shared decoding, reads in steps | 59, 84, 82 | 19, 27; 17, 11; 17, 11 |
| and reads bounded in number | 66, 96, 94 | 16, 27; 24, 12; 16, 11 |

The host withheld 17 CPU seconds in the first run. Shared decoding alone shows no gain on one machine: single runs at 20,000 writes/s gave 76 before it on
an idle VM, and 59 and 65 after it on a loaded one. Neither change was timed between machines or on a real device. The high p99 before the repair is still unexplained.
Between machines it was no higher after the kill than before.

## Balanced sources and a window

A node of the customer's size loses 25.5 TB of fragments and 23 G locators. Five hours need 57 MB/s from the mean sender, and more from the busiest.

| observed | change | gain |
|---|---|---|
| Among 200 nodes, the busiest sender had 1.45 to 1.81 times the mean. | Of a stripe's ten survivors, eight are drawn with weights inverse to the number of repaired groups that each is in. One of those decodes. | 1.23 to 1.33 times, over 12 losses in `RepairSourcesTest`. Weights to the power of 1.5, 2 and 3 gave up to 1.35, which is three whole groups. |
| The limit of 120 MB/s was applied by the restoring node. One with an empty device would have written 15 MB/s, or 50 in a cluster of 200. | The decoding node applies it. | Computed only. A test checks that the rate follows the number of decoders. |
| A node had up to 64 MB of sources in flight, behind which log batches queue. | Under load, a decoder has 2 MiB in flight, so its rate follows the network and the sources' devices. Windows count bytes, since fragments can be small. | See the next table. |
| Each of 13 receivers had 16 batches of probes in flight from each sender. | Probes share the sender's 16 batches, and have 1,024 hashes instead of 256. | Not measured by itself. |
| The pack writer was up to 85% busy, mostly waiting, and the unfolded backlog grew sixfold. A commit with both kinds of data was charged to folds, so repair had no guaranteed rate and used up theirs. | A step that repair waits for gets its minimum rate. | On an overloaded VM, one run each: 53,000 locators a second before and 75,000 after, in the first 6 s. In run 5 the backlog stayed at or below 0.6 GiB. |

Batches of 4,096 locators instead of 1,024 gained nothing, and were dropped. A locator costs about 4 µs of the store's thread, mostly in eleven index look-ups:
the two senders each look up its mark for each of two targets, and probe those. Taking the marks from the listing would save four.

All runs had TLS, rented machines with a round trip of 2 to 3 ms, and gateways on the nodes, each with 7,500 writes/s of the production load. A node was killed, and removed 16 to 23 s later.
The p99 is the median over seconds and gateways. The 4-core machines used 2.6 to 3.2 cores, one of them for the network's tunnel.

| run | nodes left, code, writes/s | build | MB/s per sender | p99 before, during; ms |
|---|---|---|---|---|
| 1 | 14, 8+3, 105,000 | a window of 2 MiB, beside locators | 47 | 24, 62 |
| | | 1 MiB; 4 MiB; 24 MiB, for 11 s each | 45; 94; 94 | 49; 66; 94 |
| 2 | 15, 8+3, 67,500 | 2 MiB, without the last change | 59; 80 after the locators | 36, 58 |
| 3 | 14, 8+3, 97,500 | the same | 51; 66 after the locators | 47, 96 |
| 4 | 13, 8+3, 97,500 | before all these changes | 47, unfinished after 73 s | 49, 106 |
| 5 | 5 with 8 cores, 3+2, 37,500 | all changes, and timers in the log | 13 for tiny blocks, then 77 | 44, 45 |

Runs 2 to 4 were successive losses in one cluster, so each lost more. Their mean p99 was 63, 135 and 251 ms, against 52, 58 and 65 before. In run 2, four of the
13 loads had started too late, and exited. A second loss after run 1 filled the devices, and gave no figures. A window of 4 MiB is faster on this network, and one of 1 MiB
still doubles the p99. I chose 2 MiB, which takes about a third of the network. Whether it reaches 120 MB/s at 10 Gbit/s is unmeasured.

Run 5 had 104 M blocks, of which 102 M are stored in 64 bytes, and 53 M records per node. Half of its packs were on a loop device. The load ended after 155 s of the repair,
which took about 270 s and sent 55 M records. Under load the five nodes checked 47,000, 51,000, 79,000, 86,000 and 96,000 keys a second, in the passes that send the most.
Fragments are repaired oldest first, so the large ones of earlier loads came last. While they did, the p99 was 56 to 63 ms; with only locators left it was 25 to 35.

On one machine the changes show no gain. `bench/production --scenarios repair --rates 20000 --seconds 15` ran in turn on tmpfs and 8 saturated cores, at load averages of 60 to 126:

| | MB/s per sender | p99 before, during; ms |
|---|---|---|
| before these changes | 67, 62, 52 | 24, 34; 35, 34; 24, 42 |
| now | 47, 57, 62 | 12, 47; 33, 28; 25, 28 |
| with a window of 4 MiB | 65, 46, 44 | 28, 29; 31, 39; 23, 32 |

## Wrong guesses

- A share of device time alone guarantees no rate: a step is charged its latency, which the load itself raises.
- Counting the gaps of coalesced reads toward the rate let them use it up.
- A stand-in listed each emptied partition twice a second until it released it, which took up to 6% of its loop.
- Larger batches of locators did not help, since most of a step was spent waiting for commits.
