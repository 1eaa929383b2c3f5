# Reading stripes

Date: 2027-01-09. Commit: 2985581. Status: current.

**Problem.** With stripes, a sequential read took 4.3 ms of CPU per MiB, a cold 4 KiB read needed a look-up before its range read, and
a read took [32 to 61 ms](../measurements/stripes-measurements.md) while a holder was paused. Reads also had no fair queue among disks.

**Method.** fio over plain NBD, five nodes with one server thread each, 3+2 stripes, ext4, sixteen disks of 96 or 128 MiB, and a restart before each
run of 1 to 2 s. The processes had 12 cores of the 32-core VM, whose other cores and device were busy, so one binary varied by 1.5 times within an hour.
CPU time is that of all nodes and etcd members, and includes attaching the disks.

## Sequential reads

| roofline per MiB, from the VM's measured unit costs | ms of CPU |
|---|---|
| SHA-256 in 16 lanes | 0.3 |
| sending to the client, and from the holder for four fifths of the bytes | 0.8 |
| receiving from the holder, and the device read (estimates) | 0.2 |
| sum | 1.3 |

A scan looked up one block, asked its holder for the neighbours, and repeated that for the next fragment. Look-ups overtook the large responses, so those
counted as late, up to 1,131 times in 2 GiB. Their blocks were then fetched one by one, and decoded while the holder was suspected.

| 1 MiB at 16 × QD4, single runs, some under `perf` | ms of CPU per MiB | MiB/s | p99, ms | late requests |
|---|---|---|---|---|
| before | 4.3, 4.5 | 1,406, 1,209 | 230, 283 | 1,131, 101 |
| changes 1 to 3, not timed apart | 3.2, 3.5, 2.7 | 1,672, 1,672, 1,954 | 249, 234, 234 | 1, 0, 54 |
| and change 4 | 1.8 | 2,677 | 76 | 2 |

1. **The reader searches manifests itself.** It looks up every 64th block, reads the manifests between two samples of one stripe, and then reads
   one range per fragment. Manifests decode like any range, so this works while a holder is down. It replaces the holder's method for neighbours,
   and costs an uncached read of 128 KiB or more a third round trip.
2. **A large read has 10 ms per 64 KiB,** as long as its node answers a ping. Its latency no longer raises the hedge delay of small reads.
3. **A server loop reads its own node's fragments directly,** as it [does objects](direct-reads-and-scans.md). The locator cache is now cleared
   when the node starts instead of by the first read, which moves 3% of these short runs out of them.
4. **A loop has at most 8 MiB of scans in flight.** Clearing new heap pages was 24% of the profile. I suspected the allocator, but a count showed
   76 to 127 MiB of live buffers per node: every segment held its ranges until its slowest holder had answered. The nodes now grow by 145 MiB, not 580.

## Cold 4 KiB reads

The second look-up that leads to one fragment loads its manifest into the locator cache. The table of first look-ups is as large as the cache in
fragments, so with far more data than that, manifests are hardly ever loaded. With direct reads, one pair of runs at 16 × QD1 gave 308 µs, a p50 of 0.74 ms and
1.9 sleeps per read before, and 214 µs, 0.55 ms and 1.5 after. An earlier run of the old binary also took 212 µs, at 1.8 sleeps, so only the sleeps are established.

| locators that the cache can hold, two runs each | µs of CPU per read | p50, ms |
|---|---|---|
| all | 228, 186 | 0.65, 0.57 |
| an eighth | 235, 223 | 0.65, 0.60 |

Three of five nodes answer a given look-up from their own index. In a large cluster each miss is a whole round trip, which was not measured.

**Forwarding from the owner to the holder was not built.** A reply through the owner takes the same four messages. A reply from the holder takes three,
but needs an RPC that a third node can answer.

## Against Vitastor 3.2.3

`bench/compare_peers --erasure-coding --disk-size-mib 96 --seconds 2`, three alternating runs, while 14 to 21 other cores were busy.

| | Varve | Vitastor | ratio of medians | target |
|---|---|---|---|---|
| 1 MiB at 16 × QD4: MB/s | 1,884, 1,834, 1,774 | 1,323, 1,401, 1,045 | 1.39 | 1.5 |
| ... MiB per CPU second | 359, 325, 310 | 530, 541, 549 | 0.60 | 0.75 |
| 4 KiB at 16 × QD1: p50, ms | 0.60, 0.57, 0.63 | 0.37, 0.43, 0.42 | 1.45 | 1 |
| ... µs of CPU | 221, 206, 242 | 76, 92, 92 | 2.4 | 1 |
| 4 KiB at 16 × QD32: reads per CPU second | 14,676, 13,806, 14,001 | 17,176, 16,284, 14,838 | 0.86 | 1.5 |

**Every row is missed.** Before change 4, the scan's profile apart from new pages was hashing 11%, kernel copies 9%, and wake-ups and kernel locks 14%; no function of
Varve reached 0.5%. At QD1 a striped block is remote four times in five, which takes 3.6 wake-ups per read against Vitastor's 2, and the kernel's
108 to 135 µs alone exceed Vitastor's total. Parity needs a client that asks the holder itself. At QD32 the profile is flat, with allocation at 6%.

## A failed holder

16,000 cold Poisson reads per second on the other four nodes, and a signal to the fifth. The target is 30 ms.

| longest read, ms | paused | killed |
|---|---|---|
| before, one run | 23 | |
| now | 20, 19, 12, 13 | 15, 21, 13 |

So the 32 to 61 ms were probably due to that machine's load of 35 to 60. Sequential readers of 20 MiB/s each waited at most 9 ms, behind their read-ahead.
A large read from a node that responds while its device stalls waits up to 170 ms.

## Tried and not kept: a fair queue

While a disk under 8 MiB/s was reading, the other disks of its loop shared a window of 32 small reads or 1 MiB, in round-robin order. Both variants
also limited each device to 2 MiB of large reads, which was not timed by itself and not kept either. `bench/isolation --seconds 3`, two runs; a third missed its start time.

| the quiet disk's p99 in ms, beside | `no-reads` | `small-reads` | `large-reads` | `sequential-reads` |
|---|---|---|---|---|
| without the queue | 2.5, 4.5 | 14, 8.6 | 3.1, 12 | 20, 5.8 |
| with it | 3.6, 3.0 | 12, 49 | 6.1, 12 | 13, 14 |

No gain shows on this busy machine, and the tenant was slower in five of six pairs.

## The boot storm

On an idle 32-core VM, alternating, at 1 M reads/s, with three copies. The build included the fair queue, which cached reads bypass.

| | p99, ms | reads per server CPU second |
|---|---|---|
| af1c1a6 | 24, 30, 21, 30 | 72,300, 73,400, 74,300, 72,400 |
| now | 19, 23, 28, 31 | 72,400, 71,600, 71,200, 71,200 |

The [221 ms](../../bench/measurements/figures-of-aa17c5d.md) did not recur. The servers need 14 cores and have 15 threads, so a little steal time probably caused that queue. The target of 10 ms is missed.
The profile is [as before](../../disk/decisions/read-path.md#what-limits-it-now), and nothing was attempted.
