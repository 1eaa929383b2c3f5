# What stripes gain and cost

[stripes](stripes.md) has the design.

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
