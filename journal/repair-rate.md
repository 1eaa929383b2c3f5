# Repair with a guaranteed rate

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
- **Rate.** Repair's share of the device's time, 23%, rises up to 71% while its reads and writes are below 300 MB/s.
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

**The target is missed.** On loopback, where the old code did not wait for round trips, the gain is small; repair has not been
measured between machines. The p99 before the repair is that of a cluster with a dead node, and why it is higher than with the
earlier code is not known.

What limits the rate is not established either. An object of 2.1 KB is one random read, so 75 MB/s is 36,000 reads a second. The
five senders shared one virtual disk, and their 44,000 objects a second are near the 53,000 that one process alone read from it. On tmpfs
each node also received as much as it sent, and handed off 18 s of stand-in copies.

On a store of 100 M objects of 16 bytes, on tmpfs and a loaded VM, `local_store_benchmark` listed, read and verified 147,000 objects a
second at 8.1 µs each, and listed and probed 1.0 M a second at 0.9 µs. So the size of the index is not the limit.

## Wrong guesses

- A share of device time alone guarantees no rate: a step is charged its latency, which the load itself raises.
- Counting the gaps of coalesced reads toward the rate let them use it up.
- A stand-in listed each emptied partition twice a second until it released it, which took up to 6% of its loop.
