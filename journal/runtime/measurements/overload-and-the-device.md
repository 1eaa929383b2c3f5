# Overload, background work and the virtual disk

Date: 2027-01-08. Commit: 22fecb6. Status: recorded.

**Problem.** At 40,000 writes/s in an open loop, p99 rose to 147 to 217 ms between the 9th and the 15th second of
every run. The first collection cycle fell into those seconds, and was the suspect. Four other figures were
unexplained too: p99 during collection, slow repair, and one failover of 2.76 s.

**Method.** Five nodes on a 32-core VM, with per-second latency, CPU per thread and device counters. Single runs
unless stated.

## The disk is a cache in front of a slower one

The suspect was mostly wrong. fio alone shows the same collapse:

```sh
fio --name=w --directory=DIRECTORY --rw=write --bs=1M --direct=1 --numjobs=5 --size=8G \
  --fallocate=none --fdatasync=4 --runtime=30     # and --size=400M --time_based, to overwrite
```

| five sequential writers | MB/s, per second |
|---|---|
| the first 15 to 17 GB of new files | 1,100 to 1,900 |
| after that | 310 to 530 |
| overwriting 2 GB, for 30 GB | 1,400 to 1,900 throughout |

The host evidently acknowledges flushes from its memory. The log overwrites its files, but the store appends 12.6 KB
per write. So **this disk sustains about 35,000 unique writes/s**, and Varve gets 30,000 to 33,000 from it.
Higher rates last for 15 GB, or less if something else has written shortly before.

A block trace at 40,000 writes/s shows what bounds p99 before that point. In 4 s the disk served 44,000 requests, one at a
time, and was busy for 3.5 s. About 380 took over 1 ms of service, and the longest 6.5 ms. They were of every kind,
flushes and 4 KiB writes included. Every queued log commit waits for each, so **p99 within 5 ms depends on the host's
other tenants:** single seconds of a warm cluster had 3.0 to 5.9 ms in one run, and 8 to 16 ms minutes later.

## Hedged puts prolonged the overload

When the disk slowed, all nodes were late at once. Each late put made its node a suspect for a second, so all its objects
went to stand-ins, which recorded partitions in etcd and later read and sent the objects again.

| rule, 32 s at 16×32, one node's counters | late requests | bytes handed off |
|---|---|---|
| late after the mean latency plus four deviations | 27 | 37 MB |
| ... and not while the node answers earlier puts | 18 | 33 MB |
| **... and the mean counts four times** | 7 | 3 MB |

The last run had 8 slow seconds and the others 17, so its gain is overstated by about half. A paused node still costs
250 ms where puts take under 50 ms.

## Folds came in step

All streams reached 64 MiB together, so the store took twice the mean rate for half of the time. A stream's first fold now has
a random size. At 20,000 writes/s, the p99 of each of the 11th to 20th second was 2.9 to 7.0 ms before, and 3.1 to 5.6 ms after.

A collection cycle also made every stream fold at once and at full speed, to expire history. That second had a p99 of 15 ms at
40,000 writes/s, with the fold at twice its rate. Those folds are now spread like any other, which can add 4 s to a cycle.
That was too much for short retentions. The soak test's mean ratio rose from 1.19 to 1.21, and with 10 s of retention half as many cycles
ran as in the baseline. A stream with a retention under 15 minutes therefore folds at full speed again. With 10 s of retention that
gave 2, 3 and 3 cycles against 2, 3 and 2, so most of that difference has another cause, perhaps the pauses of compaction.

## Compaction

It yielded until puts had added a sixteenth to the store, and then ran at full speed. What must be bounded is the
garbage at the next cycle, and that stays bounded if each compaction frees more than is put while it runs. Puts now have
an allowance of half of the bytes freed so far. Beyond it, a thirty-second of the store ends the pauses but keeps the short
steps, and a sixteenth ends all restraint. [Performance](../../bench/measurements/figures-of-af1c1a6/README.md#targets-without-a-peer) has the result.

## Memory in the soak test

A spared node's memory still rose by 30% in the last third of a 30-minute run. A build with caches of 16, 4 and 4 MiB, instead of 512 MiB of
blocks, 256 MiB of history pages per thread and 1 GiB of index pages, rose by 3.6%. So the caches are filling, and nothing large leaks. The test's
criterion was left as it is, and fails in a run of that length.

## Repair

Rented machines had repaired 2.3 MB/s per sender, with four reads at a time. On one machine, at 20,000 requests/s:

| reads at a time, batches at a time | seconds for one node of about 0.9 GB | write p99 of the run, ms |
|---|---|---|
| 4, 2 | 9.2 | 5.1 |
| **32, 2** | 9.3 | 4.3 |
| 16, 4 | 8.3 | 9.2 |

Reads are too fast here to matter, but 32 cost the clients nothing, so the lower limit was removed.
[The fleet](../../bench/measurements/fleet.md) and [the independent check](../../testing/measurements/independent-check.md) measured it on slower disks.

## The failover of 2.76 s

Killing the owner every two seconds reproduced it in 8 of 24 failovers, all within 30 ms of each other. It was the
[takeover quota](../../bench/measurements/fleet.md): the third node in 10 s is probed for 3.2 s, and a refused connection was retried for nearly that
long. The quota exists for overloaded owners, which answer late but do not refuse. Failing connections now bypass it,
and 18 of 18 failovers took 0.38 to 0.52 s.
