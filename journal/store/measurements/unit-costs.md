# Unit costs of a dense node

Date: 2027-01-10. Commit: af4b5289. Status: recorded.

**Question.** [The capacity page](../../../docs/capacity.md) sized a fleet for writes of 4 KiB, from builds before the store's threads. What do real sizes need, and do 64 nodes suffice?

## Runs

An otherwise idle VM with 32 AMD EPYC cores ran these commands side by side on tmpfs, three times, with a limit of about 200 s. They shared its memory bandwidth.

```sh
taskset -c 0-1 many_packs_benchmark /dev/shm/packs
taskset -c 2-3 local_store_benchmark
taskset -c 4-11 aged_store_benchmark --round-block-count 262144 --round-count 2 --helper-count 0   # then 6
taskset -c 4-15 bench/collection /dev/shm/c --tls --block-count 8000000 --survivor-count 600000 --rate 10000 --rounds 0   # after those two
taskset -c 16-31 bench/repair_cost /dev/shm/r --rounds 1 --block-count 12000000
```

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| aged store, no helper: MB/s | 113, 122 | 201, 140 | 149, 145 |
| ... µs per block in the loop; in the process | 28.1, 23.8; 66, 57 | 18.8, 23.5; 33, 39 | 25.6, 23.0; 41, 38 |
| six helpers: MB/s | 380, 284 | 626, 448 | 521, 373 |
| ... µs per block in the loop; in the process | 6.4, 7.5; 29, 40 | 5.2, 6.3; 22, 29 | 6.6, 7.5; 24, 33 |
| collection of 8.8 M references, copying 1.4 GiB: the cycle; marking; sweep and stripes, s | 7.5; 0.6; 6.1 | 7.8; 0.7; 6.2 | 11.3; 0.6; 9.7 |
| repair of fragments, from 14.7 GB of sources: s | 13.8 | 12.6 | 14.6 |
| ... MB per second of the store loops; of all CPU time | 269; 136 | 269; 135 | 249; 126 |
| repair of 6.1 M locators: s | 12.5 | 12.7 | 11.4 |
| ... locators per second of the store loops; of all CPU time | 132,000; 85,000 | 125,000; 79,000 | 137,000; 90,000 |
| 1 M packs: restart, s; its longest iteration, ms | still filling | 25.8; 390 | 31.9; 510 |
| ... longest iteration of a publication, an epoch, a cleanup and a search for victims, ms | | 0.4, 0.3, 0.1, 0.8 | 0.4, 0.4, 0.1, 0.1 |
| 100 M records | timed out | timed out | put in 193 s; 2.06 bytes of RAM each; timed out after the restart |

The time limit cost the index's peak RAM during a cycle. The third search for victims found none, since the second run had compacted that store. The fragments' figure includes the repair of about 1 M locators, or an eighth of its time.

On two overloaded cores, single runs with 1 M locators and 1.5 GB of sources gave 98,000 locators and 164 MB per second of the loops. Two others gave no figure.
One had five nodes, whose health cannot become `ok` after a removal, and the other did not finish its fill in 200 s.

## Why repair was not changed

**Fragments.** In a profile of the small run, encryption, checksums and copies were 18% of the store loop, and the kernel 24%. No function had over 5%. A write of 1 MiB leaves fragments of 128 KiB, and each is decoded by itself, with nine requests.
Batches of fragments would divide that, but need new messages. Even at no cost for fragments, 64 nodes would miss 4 h.

**Locators.** Over 40% of the loop is look-ups in the index. By reading, a restored locator takes up to 15. Each of the three owners looks up its mark once for each peer, and probes both, and the transfer takes three more.

| option | saves, computed | verdict |
|---|---|---|
| Look up each mark once per step | a fifth of the look-ups | Not built. |
| Take the marks from the listing | two fifths | Not built. It leaves about 5 h of the whole loop on 64 nodes, and changes when a mark is read, on which a safety rule depends. |
| Send ranges of the index, and compare digests between the two survivors | nearly all | The only option that could reach 4 h beside the clients. It is a new protocol, and owners keep different garbage. |
