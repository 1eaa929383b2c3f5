# Pacing writes by the free backlog space

Date: 2027-01-10. Commit: 6969d763. Status: current.

## Problem

Five nodes had store ports limited to 160 Mbit/s, 20 busy disks and 10 quiet ones. After one node was killed with its backlog at the bound, busy disks stalled for 62 s and quiet ones for 57 s.
On [64 machines](../../bench/measurements/where-the-time-goes.md), overload alone stalled disks for 43 s. There were four causes:

1. Writes ran at full speed up to the bound. From then on, any pause of the fold's progress was a stall of the same length.
2. [Recovered entries count against the bound](../bugs/recovered-entries-outside-bound.md), so a successor admitted nothing until it had folded the whole excess.
3. A fold took none of the stream's own entries until all recovered ones fitted, so no memory was freed meanwhile.
4. A busy disk that has been slowed is within the guaranteed 8 MiB/s. Such disks used up the reserve, and the quiet disks then joined a queue that did not move.

## Decision

**The interval between writes depends only on the free backlog space.** Pacing begins when 3/8 of the bound is unfolded and not yet stored, which is one and a half folds, so the next fold is always full.
With `free` bytes left of the remaining `threshold`, a write of `cost` bytes waits `8 s × cost × (1/free − 1/threshold)` after the previous one, and at most 250 ms. The fold's progress adds to `free`.
So the rate settles at the fold's without an estimate of it, and decays exponentially while the fold pauses. The hard bound is unchanged.

**Recovered entries beyond half of the threshold are an overdraft.** They take no backlog space, since their payloads are in the log and not in memory. A fold repays it with half of the stream's own bytes, and with the
overdraft's share of the recovered ones; the writers get the rest of its progress. So the sum of own and recovered entries shrinks with every fold, and the own entries with those of the running fold stay within the bound.
That the sum never grows beyond what the two streams were allowed also keeps the acknowledged writes within the store's headroom.

**Half of a fold goes to the batches that precede the first write of a recovered disk.** Later batches must wait for that disk's recovered entries, since the log is truncated by batch.

**A disk may hold only as much of the reserve as is still free,** and time in the queue does not restore its guarantee. With n busy disks, 1/(n+1) of the reserve stays free.

**The balancer moves no disk onto a thread that has more than one fold of entries,** recovered ones included. Only the planner of node moves had checked its destinations, and only against 5/8 of the bound.

## What each part gains

`PacingTest` has a bound of 32 MiB, folds of 1.5 MiB/s, and four busy disks and a quiet one per node. Each row removes one part.

| scenario | part | without it | with it |
|---|---|---|---|
| nothing is folded for 15 s | the shared reserve | the quiet disk stalls for 1.5 s | 9 ms |
| the fold pauses for 8 s | pacing | a busy disk stalls for 8.6 s | 1.0 s |
| a takeover at the bound | the overdraft | a busy disk stalls for 13.4 s | 1.1 s |
| the same | the shared fold | writes fall to 22% of the fold's rate within 10 s | at least 31% |

The real run above, once before and once after, on four cores of a machine with a load average of about 100:

| | before | after |
|---|---|---|
| longest stall of a busy disk | 61.7 s | 3.6 s |
| of a quiet disk | 57.1 s | 0.3 s |

The successor then had 880 MiB unfolded, and 1,026 MiB resident against 1,004 to 1,017 on the other nodes. The busy disks offered over twice what the folds stored, so their requests still queued in the client for up to 40 s.
No admission rule can remove that. The run on 64 machines was not repeated.

## What failed, and what was not built

- The first version made a write wait for the cost of the previous one. A disk with small writes at depth 1 then got one write per large write of its neighbour.
- It also let a paced disk regain its guarantee, and had a period of 4 s. A low-rate disk then wrote 120 KiB where a test requires 205, and the pause of 8 s still reached the bound: busy disks stalled for 4.7 s, and the quiet one for 1.8 s.
- Folding a disk's entries ahead of the stream's fold point would free the later batches too. It was not built: the backlog, releases and marking all assume that entries are folded by batch.
- A takeover [did not spread](short-folds-and-spread-backlogs.md) one gateway's disks over several successors. Each would recover the stream again, which delays the quiet disks, and under a common overload they are as full.
  Different gateways already start at different successors, and the balancer moves disks with their entries off a successor that stays congested.

**Cost.** A burst is slowed from 192 MiB of unstored entries per thread on, where it ran at full speed up to 352 MiB. The same holds for writes while etcd is down.
If a second takeover follows before the first is folded, the payloads that reads have fetched of the first can stay in memory beside a full backlog, up to twice the bound in total.
