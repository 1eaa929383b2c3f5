# What stripes gain and cost

Date: 2027-01-08. Commit: 4890130. Status: superseded by [default-layout](../decisions/default-layout.md).

[stripes](../decisions/stripes.md) has the design.

## Steps, on five nodes on tmpfs

The machine had a load of 35 to 60 on 32 cores, so only CPU time and bytes are usable. Each figure is one run.

| step | three copies | stripes |
|---|---|---|
| cold 4 KiB reads per CPU second at 16 × QD32, each with a look-up | 50,000 | 20,800 |
| ... with the cache of locators, which had 96% of them | 45,000 to 52,000 | 29,000 to 42,000 |
| the same at QD1, each with a look-up | 9,800 | 5,800 |
| ... with the cache | 10,100 | 8,100 |
| sequential reads in MiB per CPU second, with one request for neighbors | 176 | 197 |
| ... and without a fetch record per block | 245 | 265 |
| sequential writes in MiB per CPU second | 111 | 131 |
| stored MiB after 360,000 random writes: unique; compressible | 4,345; 2,306 | 2,528; 1,386 |
| stored MiB after the same upgrade on 1 disk; on 64 | 114; 197 | 61; 151 |
| longest read in ms while a holder is paused for 3 s, three runs | 12, 18, 25 | 32, 34, 61 |

- **Cold random reads are the price.** Even with its locator, a block is on the reader's node one time in five instead of
  three, and a batch of reads goes to five nodes instead of about two. Both differences vanish in a large cluster. The look-up does not:
  the cache takes a sixteenth of `cache_size` and covers 12 times as many blocks as the block cache, which is all of a benchmark's data
  but little of a real node's.
- **The upgrade** striped 18,208 blocks on 64 disks and 15,744 on one, whose open loop made 9% fewer writes. So the claims at the probed owner
  keep racing writers from storing blocks twice. The other 83 to 90 MiB are the history and maps of 63 more disks, in both layouts.
- **A wrong guess.** Stored bytes varied between 2,768 and 3,841 MiB for the same data. I suspected abandoned stripes, and then suspicions left from a restart. The
  cause was a collection cycle: a busy node delays the compactor's look-ups on purpose, their hedge timeouts made the whole
  process suspect that node, and `retain` rewrote its stripes' blocks as three copies. Background requests are no longer hedged.

## Sixteen machines

Sixteen rented nodes and four clients, of four cores each, with TLS, a round trip of 2 ms and a `cache_size` of 32 MiB. The layouts alternated, three runs each.
Ranges are over runs and clients. In the second run of each layout one client started late, so its totals of the first workload are left out.

| | three copies | 8+3 stripes |
|---|---|---|
| `fleet`, 2,560 disks, 48,000 writes of 4 KiB per second through gateways: p50 in ms | 8.8 to 14.3 | 9.1 to 14.2 |
| ... p99 in ms | 23 to 156 | 19 to 62 |
| ... node µs per write, for 18 s of load | 130 to 144 | 129 to 135 |
| ... device bytes per client byte | 4.6 to 4.7 | 3.8 |
| ... stored MiB | 5,610 to 5,720 | 2,860 to 2,880 |
| sequential writes of unique data, MiB/s per client, near its network's limit | 81 to 121 | 107 to 144 |
| ... device bytes per client byte | 3.2 to 3.5 | 1.6 to 1.9 |
| cold 4 KiB reads at QD1, locators mostly cached: p50 in ms | 3.1 to 5.1 | 3.8 to 5.8 |
| stored bytes per unique byte, with maps | 3.1 to 3.3 | 1.50 to 1.52 |

The CPU time that fewer bytes save goes into the look-ups and the three locators per block.

## An aged cluster

`bench/production --scenarios aged` at 8,000 writes/s on five nodes, on the loaded machine, one run each.

| layout, retention × windows | stored MiB | growth in MiB/s | device bytes per client byte: young; aged | aged node µs per write |
|---|---|---|---|---|
| three copies, 15 s × 10 | 4,639 | -0.2 | 2.98; 4.67 | 177 |
| stripes, 15 s × 10 | 3,268 | 2.8 | 2.50; 3.46 | 178 |
| stripes, 8 s × 36 | 1,916 | -0.6 | 6.15; 3.35 | 165 |

The second run failed the benchmark's check that stored bytes are level. A stripe is compacted at 50% garbage while space is
plentiful, which probably takes more than ten windows to reach. The third run is level; its high young figure is not explained.

## Checks

- After two of those 16 nodes were killed and removed, the health was `ok` within 13 s, with 10 GB stored, and a scrub found no object missing.
  It restored 37 copies. I believe that they were garbage which a concurrent cycle had swept on only some owners, but did not confirm it.
- `bench/fault_run --erasure-coding --tls` passed in 200 s at 1,200 requests/s.
- The first 580 simulator seeds found the loss in the handoff that [stripes](../decisions/stripes.md) describes. Then 5,161 of 5,164 fresh seeds with stripes passed.
  One lost a block through the saved marks: after a failed write, a node appended a cycle's completion in the place of its marks, restarted, and
  reported live blocks as unmarked. That is fixed. The other two were false alarms of the checker, also fixed.
- Then 5,293 of 5,294 passed. In the other, a gateway resent an applied write after a restore had shrunk the disk, and got a range error.
  The fence is now checked first.
- Both runs precede the fixes of [the review](../decisions/stripes-review.md). After them, 397 of 397 passed.
