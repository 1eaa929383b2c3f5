# No profile-guided optimization

Date: 2027-01-10. Commit: 97c41b4f. Status: current.

**Problem.** Varve's own code is [a quarter of the CPU time of `mixed`](../../bench/measurements/profile-of-mixed.md), and no function has more than 0.6%. A loop sleeps 2,700 times per second, and wakes with cold caches:
a fifth of those samples are in the first 16 bytes of a function, and they fall on 2,313 pages of code. A chain of 400 dependent loads shows what a sleep costs in this VM:

| ns per load, after a sleep of | none | 100 µs | 400 µs | 1 ms | 3 ms |
|---|---|---|---|---|---|
| one line per 4 KiB page | 6 | 33 | 39 | 105 | 241 |
| the same within huge pages | 5 | 24 | 35 | 85 | 169 |
| 16 lines per page | 2 | 14 | 19 | 23 | 82 |

So dense code should help more than huge pages.

## The experiment

The libraries that serve requests were built with `-fprofile-generate -mllvm -runtime-counter-relocation`, and ran `mixed`, `mixed-aged`, `database` and `upgrade` with `LLVM_PROFILE_FILE=%c%m.profraw`, since nodes are killed and never exit.
They were then built with `-fprofile-use -ffunction-sections -fsplit-machine-functions -fno-plt`. Both builds had `-mllvm -static-func-full-module-prefix=false -mllvm -disable-vp`.
The compiler moves unused branches out of the functions, and the linker orders these by their calls.

| option | verdict |
|---|---|
| a committed profile | Measured below, and rejected. |
| recording the profile in every build | It doubles the build, needs a cluster, and gives a different binary each time. |
| a list of hot symbols for the linker | It ages likewise, and does not split functions. Not tried. |
| ThinLTO in addition | Each test program would repeat its work. Alone it [had gained nothing](../../bench/measurements/remaining-cpu-cost.md#attempts). Not tried again. |
| profiles of indirect calls | They are written at exit, and nodes are killed. |

## Gain

`mixed` with `--erasure-coding`, a05eeecb without and with a profile. The host's speed changed by more than the gain between alternating runs, so both clusters also ran at once, on the same 12 cores and device.

| | without | with |
|---|---|---|
| requests per CPU second, side by side | 1,543; 1,569; 1,597 | 1,671; 1,646; 1,669 |
| ... alternating, under `perf` | 1,415; 1,489; 1,494 | 1,718; 1,739; 1,540 |
| ... with this steal time, in µs per request | 637; 28; 213 | 11; 18; 43 |
| samples in Varve's code per sample in the kernel | 0.49; 0.53; 0.55 | 0.44; 0.45; 0.49 |

That is about 5%, and 3% by the last row. I had expected 7%: most of the remaining misses are of data, in coroutine frames, buffers and the allocator's cache.

**Rejected.** It needs a generated file of 2 MB in the repository, which every change of a hot function makes staler, and each replacement rebuilds 400 files. It is worth trying again once those paths stop changing.
