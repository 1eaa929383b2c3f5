# Where the CPU time of `mixed` goes

Date: 2027-01-10. Commit: a05eeecb. Status: recorded.

`bench/production --erasure-coding --scenarios mixed --warmup-seconds 10 --seconds 20` ran on 8 cores of a shared 32-core EPYC VM with AVX-512, on ext4, under `perf record`.
Other work used the same device, so the latencies mean little. The tables cover the 30 s of load, without the fill, of one run of each build.

| | a05eeecb | c9a4ca6 |
|---|---|---|
| requests per CPU second | 1,739; two other runs had 1,688 and 1,705 | 1,431, with 4% of steal time and a collection cycle during the load |
| cores: nodes; gateways; etcd | 2.08; 0.56; 0.15 | 2.41; 0.67; 0.27 |
| context switches per second: nodes; gateways; etcd | 17,900; 8,300; 1,900 | 17,300; 8,200; 2,600 |
| sends per request; loopback packets per second | 5.4; 33,100 | 5.7; 35,300 |

The counts agree, so the fixes since c9a4ca6 show no regression. The difference in time is not shown to be a gain either.

## By thread

One percent is 5.6 µs per request.

| thread | percent | of that in the kernel | switches per second |
|---|---|---|---|
| server, with the log | 52.7 | 43% | 11,800 |
| gateways | 19.9 | 63% | 8,300 |
| store | 12.6 | 45% | 3,800 |
| etcd | 5.1 | 28% | 1,900 |
| workers | 3.4 | 5% | 120 |
| upload | 3.0 | 44% | 310 |
| blocking calls; control; etcd client; io_uring's workers | 1.3; 1.2; 0.5; 0.3 | | 1,100; 480; 100; 220 |

## By cause

| percent of all samples | nodes | gateways |
|---|---|---|
| TCP sends, with the loopback delivery | 13.4 | 3.9 |
| ... of which the interrupt that wakes the receiver, in both together | 4.8 | |
| TCP receives, with their pure acknowledgements | 3.4 | 0.6 |
| Unix sockets | | 3.5 |
| io_uring, timers, switches and other kernel time | 8.1 | 3.4 |
| file I/O, of which 2.3 notify the virtual device | 6.4 | |
| page faults | 0.8 | 0.9 |
| Varve's own code, with no function above 0.6 | 21.1 | 3.9 |
| LZ4: compression; decompression | 4.4; 1.0 | |
| AES-GCM, already with VAES | 4.3 | 1.3 |
| SHA-256 | 3.6 | 0.2 |
| copies and fills in user space | 2.4 | 0.3 |
| Reed-Solomon, CRC32C and HighwayHash | 2.1 | |
| allocator, clocks, metrics, liburing and other libraries | 3.7 | 1.6 |

**Messages cost more than bytes.** The work on bytes, with the kernel's copies, is about a quarter. Most of the rest follows the 27,000 sends per second: **about 45 µs for each,** over the sender,
the interrupt, the switch and the receiver's cold caches. A device operation costs about 15 µs in the kernel. So one send fewer per request is worth 8%, and one copy fewer of every written byte 0.3%.
