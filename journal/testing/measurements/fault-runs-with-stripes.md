# Three failures of the fault run with stripes

Date: 2027-01-09. Commit: 1ce2d88. Status: recorded.

`bench/fault_run --tls --erasure-coding` had failed in three ways, and their logs were gone. Repeating three of the four seeds reproduced nothing, since a seed fixes
only the order of the faults. All runs below shared 24 processors with other work, at load averages of 50 to 160.

## A scrub that restores copies

With seeds 1001320368 and 3213471716 the final scrub restored 4 and 3 copies, which could have been real under-replication.

A sanitizer run (349439434) restored 93. All were 4 KiB objects, the next cycle deleted none of them, and the two nodes that had been wiped last sent 81 and lacked none. That explains it:

1. A replicated block dies. Two owners sweep it, and the third keeps it: a wiped node skips a sweep, and its tighter filters have more false positives.
2. The `duplicate` workload writes the block again. The put asks one owner, finds nothing, and writes a stripe.
3. The remaining object is now live, and nothing copies it.

To test this, a run had only wipes, each followed by 20 s without a fault, and logged every node's records of each restored key. Its first try (3497879124) restored 26 copies, and **each had its locator on
all three owners**. So the blocks were fully redundant, and the objects were surplus.

The sweep already completed locators that share their block with another record. It now does the same for a sample of 64 K objects (`CycleCompletesAPartlyReplicatedCopyOfAStripedBlock`).
A node had about 25 such objects among 200,000 records. Dropping them would save two copies each, but would need its own proof that the stripe outlives the drop.

So a sweep can log `restored missing copies` without any failure. It sends only records of blocks that the node holds twice, and another owner lacks one of those if its put is in flight, if its third copy
is still on a fallback node, or if that owner has swept it first. The line shows a missing copy only when a scrub of an idle cluster logs it.

| wrong guess | what refuted it |
|---|---|
| An interrupted put leaves the object. | It can, and the fix covers it. But five release runs without the fix and without wipes passed. |
| Compaction revives dead blocks that are false positives, and the owners then disagree about them. | Those 93 and 26 copies were of live blocks. But this [did happen later](#the-final-code). |

## A node that exits without a message

With seed 2069775819, the last line of `node-1` was `stream fenced`. That seed's first fault pauses two nodes, which fences them, and kills all nodes 0.05 to 0.5 s later.
The run waited for each to end by reading the states in `/proc/PID/task`, a listing that skips threads while others exit. After an early return, the supervisor saw a running process and did not
restart it, and then reported it as one that had ended. Node 1 is checked first.

With a process of 41 threads and 200 MiB, that wait ended early in 1 of 400 kills, and a wait on a pidfd in none of 2,000. This fits all that is known of the failure, but so does [a `SIGHUP`](#the-final-code), and the log cannot decide it any more.
No sanitizer run found a memory error, including those with only the faults that fence.

The search also found a real silent exit: mimalloc calls `abort` when an allocation fails, and the kernel logs no `SIGABRT`. Nodes and gateways now log the signal and the stack, and the run reports how a process ended.
It also no longer restarts a node or an etcd member that has crashed.

A `gc_test` once ended with a divide error. No integer division in `src/gc` or `src/store` was found whose divisor can be zero.

## A gateway that stalls

With seed 2559007625 one gateway's clients stalled for 83 s. Seed 169826453 gave 108 s, only on the gateway that the run restarts after at most 8 s. Every process resumed its disks, and resent the same requests.
`/proc/PID/schedstat` showed that such a gateway got a sixth of a core, too little for its 90 MB/s. Two simultaneous runs of 70 s without any node fault:

| gateway | longest stall of the skewed load | of the sequential load |
|---|---|---|
| never restarted | 8.4 s | 4.9 s |
| restarted | 75 s, until the restarts ended | 70 s |

A saturated gateway shares its connection equally among 102 disks, so a large request takes seconds, and a restart discards the part that was sent. No wake-up is lost, and every backoff is bounded.
Sending whole requests in order of arrival would survive this, but would let one disk's large writes delay all others, so it stays as it is.

## Runs

Unless noted, a run has TLS, stripes and every kind of fault. Many had extra logging. Every history check passed. Three more runs are omitted, which ended because two had been given one directory;
one of them is the gateway above that was never restarted. `--erasure-coding` had no effect after an upgrade, which it now has.

| fix of the sweep | seed | `--rate` | `--seconds` | variant | longest stall, s | result |
|---|---|---|---|---|---|---|
| without | 2069775819 | 900 | 150 |  | 22 | pass |
| without | 1001320368 | 3000 | 300 |  | 15 | pass |
| without | 3213471716 | 900 | 120 |  | 11 | pass |
| without | 978138996 | 200 | 200 | sanitizers | 11 | pass |
| without | 1588754813 | 900 | 100 |  | 12 | pass |
| without | 3739544515 | 900 | 100 |  | 12 | pass |
| without | 1016875306 | 600 | 150 | pauses | 2 | pass |
| without | 3936275895 | 200 | 200 | sanitizers, pauses and moves | 7 | pass |
| without | 92249753 | 600 | 150 | pauses | 3 | pass |
| without | 3832966936 | 200 | 200 | sanitizers, pauses and moves | 22 | pass |
| without | 349439434 | 200 | 200 | sanitizers, pauses and moves | 5 | **scrub restored 93** |
| without | 3781812159 | 300 | 150 | kills | 9 | pass |
| without | 2570787635 | 200 | 200 | sanitizers, pauses and moves | 8 | pass |
| without | 2133179411 | 200 | 120 | pauses and moves | 2 | pass |
| without | 2722692388 | 200 | 120 | pauses and moves | 2 | pass |
| without | 3497879124 | 200 | 120 | wipes | 2 | **scrub restored 26** |
| without | 349439434 | 200 | 200 | sanitizers, pauses and moves | 21 | pass |
| without | 349439436 | 200 | 200 | sanitizers, pauses and moves | 12 | pass |
| with | 1021249393 | 900 | 150 | upgrade, copies | 17 | pass |
| with | 399035198 | 900 | 150 | upgrade, copies | 11 | pass |
| with | 1690789763 | 900 | 150 | upgrade, copies | 8 | pass |
| with | 4217828515 | 900 | 150 | upgrade, copies | 11 | pass |
| with | 2265017320 | 900 | 200 |  | 16 | pass |
| with | 169826453 | 3000 | 200 |  | 108 | pass |
| with | 3172645063 | 900 | 200 |  | 14 | pass |
| with | 3232420757 | 3000 | 200 |  | 61 | pass |
| with | 169826453 | 3000 | 70 | no node faults | 75 | pass |
| with | 2123173927 | 1500 | 300 |  | 14 | pass |
| with | 2028494483 | 200 | 200 | sanitizers, pauses and moves | 10 | pass |
| with | 2376913743 | 1500 | 300 |  | 21 | pass |
| with | 2414491820 | 200 | 200 | sanitizers, pauses and moves | 20 | pass |
| with | 3497879124 | 200 | 120 | wipes | 3 | pass |
| with | 2859301461 | 1500 | 300 |  | 15 | pass |
| with | 286542380 | 900 | 200 | upgrade, copies | 8 | pass |
| with | 748345624 | 200 | 200 | sanitizers | 16 | pass |
| with | 3305342869 | 3000 | 300 |  | 26 | pass |
| with | 3088465322 | 900 | 200 | upgrade, copies | 8 | pass |
| with | 1436599707 | 200 | 200 | sanitizers | 48 | pass |
| with | 3124466806 | 3000 | 300 |  | 53 | pass |
| with | 791976552 | 900 | 200 | upgrade, copies | 13 | pass |
| with | 945545409 | 200 | 200 | sanitizers, upgrade, copies | 14 | pass |
| with | 2278961648 | 600 | 150 | plaintext | 10 | pass |
| with | 3161276739 | 900 | 200 | upgrade, copies | 12 | pass |
| with | 2775052132 | 900 | 200 | upgrade, copies | 8 | pass |
| with | 1001935471 | 3000 | 300 |  | 30 | pass |
| with | 2432132004 | 200 | 150 | wipes | 1 | pass |
| with | 4032059635 | 900 | 240 | upgrade, then stripes | 5 | pass |
| with | 3923950424 | 3000 | 300 |  | 8 | pass |

Stalls of up to about 20 s follow the crash of all nodes. The 53 s of 3124466806 were on the gateway that is not restarted, while a draining node held 102 of its disks and another run stalled too. Their cause was not isolated.

## The final code

Three runs at a time, with TLS, the default rate and duration, and load averages of 50 to 75. Those of 0dd6c29 ran at most two at a time, at load averages of 25 to 55.

| commit | seed | layout | longest stall, s | result |
|---|---|---|---|---|
| ef09c84 | 1382095718 | copies | 14 | pass |
| ef09c84 | 2934963829 | upgrade, then stripes | 20 | pass |
| ef09c84 | 1061890338 | stripes | 12 | pass |
| ef09c84 | 1425112528 | upgrade, copies |  | **ended by `SIGHUP`** |
| ef09c84 | 27206944 | copies | 14 | pass |
| ef09c84 | 54398918 | stripes | 9 | pass |
| ef09c84 | 2401273665 | upgrade, then stripes | 8 | pass |
| ef09c84 | 4003062934 | copies | 12 | pass |
| ef09c84 | 1390879979 | stripes | 40 | pass |
| b4fe6ce | 3271508094 | upgrade, then stripes | 55 | pass |
| b4fe6ce | 151255616 | copies | 23 | pass |
| b4fe6ce | 1957585116 | stripes | 31 | **scrub restored 2** |
| 343d239 | 2681311617 | copies | 54 | pass |
| 343d239 | 317398057 | stripes | 37 | pass |
| 343d239 | 3658771969 | upgrade, then stripes | 69 | pass |
| 0dd6c29 | 1957585116 | stripes | 10 | pass |
| 0dd6c29 | 2122685648 | stripes | 43 | **`plant_wrong_restore` accepted** |
| 0dd6c29 | 1923850621 | upgrade, copies |  | **stopped without a verdict** |
| 0dd6c29 | 1923850621 | upgrade | 11 | **`plant_wrong_restore` accepted** |
| 0dd6c29 | 2708577746 | copies |  | **stopped** for lack of space on the host |
| 0dd6c29, with expiry stopped by a timer | 2122685648 | stripes, on tmpfs | 6 | pass |
| the same | 1923850621 | upgrade, then stripes | 10 | pass |
| the same | 2708577746 | copies | 10 | pass |

- **1957585116** is a second cause of restored copies, [since fixed](#owners-that-keep-different-garbage). Both were of one locator, whose stripe was written by compaction in the third of the four cycles before the scrub.
  The fourth swept it on two owners, and the cycle after the scrub on all three, so its block was dead: a false positive on all owners in one cycle, and on one in the next. The histories passed.
- **1425112528** ended when a paused node got `SIGHUP`. The shell that had started the run ended during that pause, and on this machine that sends the signal to stopped processes only, as a stopped `sleep` confirmed.
  Start a run in the background with `setsid`.
- **2122685648** checked no restore, because of a race in `bench/fault_run`, which stops expiry only between faults. The last fault took 68 s and ended about 45 s after the load, so with a retention of 20 s all history had expired.
  The checker had `restored_ranges=0` and could not see the planted violation. The scrub and the checks of reads and writes passed, and the other five violations were rejected.
  The second run of 1923850621 failed in the same way. A timer now stops expiry, which a reviewer found as strict.
- **1923850621** was stopped after four of six nodes had been upgraded, since it held 39 GB and the machine had 9 GB free. Three folds had failed with `no store node has hash`, one of them on an upgraded node, during cycles of the previous release.
  That fits [a fold that outlasts a cycle](faults-on-real-machines.md) and is redone, but no history check confirms it.
- The stalls of over 30 s were not examined. Only those of 3271508094 and 2122685648 were on the gateway that is not restarted. During the latter run, `/proc/pressure/io` showed 96%.

## Owners that keep different garbage

Each owner swept by its own Bloom filter, whose size follows its index, and whose false positive rate *p* is up to 1%. So any cycle could leave a dead record on one or two owners, which a scrub copied to the others.
The four cycles before the final scrub hide that, unless compaction renews the record, as with seed 1957585116.

Only the last of these options was built. The rates are computed.

| option | owners agree | dead blocks that compaction copies | drawback |
|---|---|---|---|
| Filters of equal size | yes | *p* | Most dead stripes would have survivors, and dropping them would need reads and free space. The size must be agreed, and saved. |
| Independent filters alone | no | *p*³ | 3*p* of the garbage stays on some owners. |
| The scrub restores only what the next walk reaches | no | as before | A missing live copy waits for a cycle, and the candidates take unbounded memory. |
| Independent filters, and a sweep keeps what all three contain | yes | *p*³ | One faulty filter deletes all copies of a map page. |
| **Independent filters, and a sweep keeps what two of three contain** | yes | *p*³ | Each node fetches twice the size of its filters, and tests each record twice. |

A sweep now keeps 3*p*² of the garbage instead of *p*. It fetches filters for 4 MiB of its own or one partition at a time, and uses only its own where another owner has none or falls 1 s behind a rate of 10 MiB/s.
A second cause was a scrub during a sweep, which copied what another owner had just deleted. It now waits for the local sweep before it sends.

| test, with overloaded filters in the first three | restored before | with independent filters alone | now |
|---|---|---|---|
| `ScrubAfterAnyCycleRestoresNothing`: copies, one cycle | 130 | 152 | 0 |
| copies, two cycles | 251 | 270 | 0 |
| stripes, two cycles, as in the failed run | 4 | 2 | 0 |
| `ScrubDuringASweepRestoresNothing` | | 134 | 0 |

Seed 1957585116 passed at `--rate 1500`. At the default rate it was stopped after 230 s, without a verdict, because its data exceeded the 20 GB allowed for it. A seed fixes only the order of the faults, so the unit tests are the evidence.

The cost was not resolved at a load average of 56. These are the median milliseconds of 15 sweeps of about 780,000 records per node, with the binaries alternating on the same data:

| before | 417 | 289 | 507 | 300 | 259 | 529 | 439 | 453 | 437 |
|---|---|---|---|---|---|---|---|---|---|
| after | 729 | 695 | 389 | 347 | 294 | 817 | 498 | 414 | 325 |

The median ratio is 1.14, with a range of 0.74 to 2.4.

A scrub still copies the garbage of an owner that has missed a sweep, of which each further cycle leaves 3*p*². It can also copy records that a put or a compaction is writing or dropping at that moment.

## A planted violation that violated nothing

The checker once accepted `plant_wrong_restore`, which changed the content of each disk's last write. Filling five nodes of 256 MiB reproduced that twice: all four last writes had been refused with `ENOSPC`, so the checker was right.
The plant now changes the last acknowledged write and all later ones, and the checker rejected that on the second of those histories. Where every last write is acknowledged, the plant is the same as before.
