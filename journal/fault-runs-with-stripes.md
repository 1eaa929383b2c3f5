# Three failures of the fault run with stripes

`bench/fault_run --tls --erasure-coding` had failed in three ways, and their logs were gone. Repeating three of the four seeds reproduced nothing, since a seed fixes
only the order of the faults. All runs below shared 24 processors with other work, at load averages of 50 to 160.

## A scrub that restores copies

With seeds 1001320368 and 3213471716 the final scrub restored 4 and 3 copies, which could have been real under-replication.

A sanitizer run (349439434) restored 93. All were 4 KiB objects, the next cycle deleted none of them, and the two nodes that had been wiped last held 79 and lacked none. That explains it:

1. A replicated block dies. Two owners sweep it, and the third keeps it: a wiped node skips a sweep, and its tighter filters have more false positives.
2. The `duplicate` workload writes the block again. The put asks one owner, finds nothing, and writes a stripe.
3. The remaining object is now live, and nothing copies it.

To test this, a run had only wipes, each followed by 20 s without a fault, and logged every node's records of each restored key. Its first try (3497879124) restored 26 copies, and **each had its locator on
all three owners**. So the blocks were fully redundant, and the objects were surplus.

The sweep already completed locators that share their block with another record. It now does the same for a sample of 64 K objects (`CycleCompletesAPartlyReplicatedCopyOfAStripedBlock`).
A node had about 25 such objects among 200,000 records. Dropping them would save two copies each, but would need its own proof that the stripe outlives the drop.

| wrong guess | what refuted it |
|---|---|
| An interrupted put leaves the object. | It can, and the fix covers it. But five runs of the old code with only pauses, kills and moves passed. |
| Compaction revives dead blocks that are false positives, and the owners then disagree about them. | It revived up to 5,128 in a cycle under faults, and none in the last three cycles of two runs. Without faults, 12 scrubs restored nothing. |

## A node that exits without a message

With seed 2069775819, the last line of `node-1` was `stream fenced`. That seed's first fault pauses two nodes, which fences them, and kills all nodes 0.05 to 0.5 s later.
The run waited for each to end by reading the states in `/proc/PID/task`, a listing that skips threads while others exit. After an early return, the supervisor saw a running process and did not
restart it, and then reported it as one that had ended. Node 1 is checked first.

With a process of 41 threads and 200 MiB, that wait ended early in 1 of 400 kills, and a wait on a pidfd in none of 2,000. This fits all that is known of the failure, but the log cannot confirm it any more.
Five sanitizer runs, four of them with only the faults that fence, found no memory error.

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

