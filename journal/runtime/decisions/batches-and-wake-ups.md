# Batches, wake-ups and polling

Date: 2027-01-08. Commit: ebf5647. Status: current.

**Problem.** A small write cost 62 to 70 µs of CPU against a target of 40, and 0.60 ms at queue depth 1 against
0.38. [The first profile](../../log/measurements/write-path.md) had put a quarter of the samples into wake-ups. In this VM, waking a
thread costs the waker 15 to 20 µs for the interrupt and the sleeper about 17 µs, and it resumes with cold
caches. A batch costs about 600 µs over all threads, whatever it holds.

**Method.** Five nodes on 15 of 32 processors, ext4, a new cluster per run, 3 to 5 s of warm-up and 3 to 8 s of
measurement, CPU per thread from `/proc`. Compilers ran on the other processors, and **identical runs differed
by up to 25%.** Most options ran once or twice, so batch sizes and context switches, which repeat within a few
percent, decided. `16×32` is fio on 16 disks at queue depth 32; `1,000 disks` is `varve bench`, open loop.

## Changes

| change | load | before | after |
|---|---|---|---|
| `memcpy` for `std::ranges::copy`, which libstdc++ 12 compiles to a loop for const bytes | 16×32 | 1.5 µs to fill log frames | 1.15 µs |
| Timer slack of 5 ms and half the heartbeats for local etcd | 16×32 | 0.080 switches per write, 5.8 to 6.4 µs | 0.020, 3.1 to 4.2 µs |
| Huge pages for each thread's first 32 MiB | 16×32 | 66% of a node's memory; log thread 9.2 to 11.8 µs | 92%; 7.7 to 9.1 µs |
| Hold a batch up to 4 ms instead of 1 | 16×32 | batches of 43 | 66 |
| ... for nine tenths of the usual entries and one log latency, with slices of 1,024 blocks | 16×32 | 79, 47 to 50 µs | 98, 37 to 41 µs |
| Hold at least 1.25 ms, and defer wake-ups meanwhile | 1,000 disks, 30,000/s, tmpfs | batches of 2.3, 228 µs, p50 0.84 ms | 11.9, 161 µs, 2.4 ms |
| ... except while a read waits for the store | the same with 30% reads | read p50 1.36 ms, write p50 2.1 ms, 200 µs | 0.55 ms, 1.4 ms, 234 µs |
| Batches of 64 when over 128 entries are outstanding | one disk at depth 256 | 46,300/s | 53,300/s |
| Poll for a serial writer | depth 1, tmpfs | p50 0.39 ms, 616 µs | 0.17 ms, 853 µs |
| ... | depth 1, ext4 | p50 0.63 to 0.65 ms, 600 µs | 0.33 and 0.56 ms, 1,430 to 1,620 µs |
| Send puts from a loop of their own | one disk at depth 128 | server thread 23 µs, p99 13.4 ms | 16 µs, 9.0 ms; the new loop wakes 0.03 times per write |
| Store writes of 512 KiB instead of 1 MiB, at jittered intervals | 30,000/s | p99 9.5 to 10.7 ms | 6.1 ms |
| `SO_RCVLOWAT` while a large message arrives | 16×32 | store thread 0.045 switches per write | 0.022 |

Three changes were each worth under 1 µs in the profile, and were not measured alone: indexing unfolded entries
on demand, copying a batch into its frame on arrival, and not watching a busy stream's record after every fold.
[The store's own changes](../../store/decisions/store-put-path.md) came at the same time.

**One convoy.** With a log latency of 5 ms, the 100 outstanding writes of a server had split into two groups that
took turns. Holding a batch for one log latency lets the clients of the batch in flight join it. A single deep
queue wants the opposite, because one convoy serializes the client, the sockets and the device. Caps of 96, 64
and 32 entries gave 54,100, 53,300 and 58,500 writes/s there.

**Deferred wake-ups** had failed before, as a fixed 100 µs wait in busy loops. At 16×32 they still save nothing,
since a loop wakes only 950 times a second. They pay where each write arrives on its own connection. The loop
now sleeps through events only after a turn that received writes, while three or more are still expected, and
for half of the time that a batch usually takes to fill, at most 500 µs. The half keeps the estimate from feeding
on its own delay. The price was about 0.7 ms of write latency under load. Reads paid it twice, so they now switch it
off. On tmpfs, 200 µs instead of 500 raised 16×32 from 154,000 to 173,000 writes/s, so the wait is also bounded by a
third of the log's latency. Sending at 32 entries whenever the log is fast changed nothing there.

**Polling** keeps the server's loop and three log loops busy for one client. Polling whenever a request is
outstanding was rejected by arithmetic: a node of the fleet always has one, and would spend two cores on 7,500
writes/s, 270 µs each. So a loop polls only while all of its traffic is single entries that follow each other
within 1 ms without overlap. It yields the processor in each round, and the time does not count as load for
the balancer.

## The tail

A block trace showed that the virtual disk serves its one queue in order. The five store nodes got their shares
of a slice at the same moment, and then committed in step every 20 ms. Five writes of 1 MiB are 3 ms of queue,
and a log commit passes through it two or three times: data, the inode when its modification time has changed,
and the flush.

| store write | interval | p99 at 30,000/s | p99 at 45,000/s | CPU of the store's writing threads |
|---|---|---|---|---|
| 1 MiB | fixed | 9.5, 10.7 ms | | 1.8 to 2.7 µs |
| an eighth of the commit | fixed | 9.5 ms | 22.7 ms | 5.3 µs |
| 256 KiB or more | fixed | 7.5 ms | 18.7 ms | 4.2 µs |
| 256 KiB | jittered | 8.9 ms | 14.0 ms | 3.8 µs |
| **512 KiB** | **jittered** | 6.1 ms | 16.5 ms | 2.7 µs |

Slices of 1,024 blocks save about 5 µs at 16×32, and raised p99 from 9.8 to 12.4 ms at 30,000/s. A slice
now holds what arrives in 50 ms, from 256 to 1,024 blocks.

A store that has fallen behind writes 4 MiB at a time. Single runs at 16×32 gave 83,400 writes/s at 36 µs with that,
and 69,300 at 42 µs with 1 MiB; two variants in between gave 66,700 and 75,600, so the gain may be noise.

## Wrong guesses

- Committing the first heap segment of every thread looked free. It reserved 32 MiB for each of dozens of pool threads,
  and a node died at its data limit in the test with greedy clients. Only event loops do it now.
- CUBIC instead of the machine's BBR gave 47 against 61 µs in one pair of runs. The next runs gave 48 (CUBIC),
  52 (BBR) and 53 µs (Reno); the first pair had measured a compiler finishing.
- The stalls of 3 to 12 ms in the history code were not its algorithms. They were first touches of huge pages,
  which the hypervisor must fault in. The first seconds of a new cluster cost up to 68 µs per write for that reason.
- Putting small writes directly into the store, as large ones are, would halve the device bytes. It was not built: a
  batch would go to every store node and then to three log nodes, eight messages and two syncs in sequence
  for three and one, and on 200 nodes each block would travel alone.
