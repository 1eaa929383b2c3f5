# Coding the log's large batches

Date: 2027-01-09. Commit: d672190. Status: current.

**Problem.** With stripes, the log's three copies are two thirds of what a young cluster writes to its devices. A 2+2 code writes
each byte twice instead, and still survives two losses.

## The model

`spec/coded_log.pml` came first. Each of a segment's five members has its own fragment of a 2+3 code, and a batch is acknowledged at four.
Recovery's quorums need no change: three intact members of five include two of those four. The model also showed that the tail must be
restored as whole copies before its end is recorded, and that a writer which cannot reach four members can simply fall back to three copies.

Three more rules came from reading the code, and not from the model:

- A piece's checksum lies beside it. Under a torn frame, a stale piece and its stale checksum would have passed for the new entry's, which
  is the bug of [keyed checksums](keyed-checksums.md) again. My first version had it. The checksum now includes the entry's.
- The batch after an [idle mark](../../disk/decisions/takeover.md#idle-streams) may be found on only one member, so it is not coded.
- Two segments can give one index to different nodes. So a roll resends whole copies, and recovery can count nodes.

## What is coded

| option | |
|---|---|
| the batch as one range | Tried on the write side only. A successor folds disk by disk, so it would read and decode each batch once per disk. |
| **each payload by itself** | Chosen. Every fragment has all entry records, so listing a disk's entries is unchanged, and a payload is two small reads. It costs one more checksum per piece. |
| 3+2 | Not tried. It needs all five members, so no spare could replace a late one. |

## Measurements

`bench/production --erasure-coding --scenarios writes`, with a threshold of 32 KiB against none. Both clusters ran at once on 12 cores and one
device, for 5 to 6 s, so the latencies are those of an overloaded machine.

| | three copies | coded |
|---|---|---|
| 37,500 writes/s on ext4, batches of about 46 KiB: server µs per write | 64.7, 65.2, 63.2 | 70.8, 66.8, 65.9 |
| ... device bytes per client byte | 3.46, 4.42, 3.42 | 3.68, 2.95, 2.84 |
| ... p50 in ms | 8.6, 4.8, 4.8 | 6.7, 9.6, 6.5 |
| 60,000 writes/s on tmpfs, about 74 KiB: server µs per write | 56.0, 65.2, 63.1 | 60.9, 65.0, 60.6 |
| ... p50 in ms | 11, 66, 37 | 4.5, 64, 6.9 |

The trial of the first option, alternating at 20,000 writes/s with three copies in the store, wrote 4.04, 3.51 and 3.90 bytes per client byte
against 4.71, 4.49 and 4.21, at a CPU time within the noise of 10%. I had expected the fourth message to cost more than that, and to reject the design.

At 46 KiB the code costs about 4% of the CPU time, and at 74 KiB nothing measurable. CPU time per write is the main figure, so **batches are coded
from 64 KiB.** At the customer's load per node that covers incompressible and larger writes, but not 4 KiB writes that compress 2×.

A late member is replaced by the fifth after the same delay as before. A second late member makes the batch three whole copies, after one more delay.
Stalls were checked in the simulator only.
