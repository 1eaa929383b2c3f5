# Independent check

Date: 2027-01-08. Commit: 6b44440. Status: superseded by [independent-check-version-2](independent-check-version-2.md).

A model that had written none of the code made this check. It listed the promises, which became
[Guarantees](../../../docs/guarantees.md); read the log, disk, store, collection, NBD, runtime and etcd code and
parts of the history and control code; used every command with good and bad input; and recorded what
clients saw under faults.

## Findings

None lost an acknowledged write. The first two gave a wrong state without an error.

| finding | found by | fix | test |
|---|---|---|---|
| A restore to a time slightly in the future was accepted if that time passed during the fold, and lacked the writes between the fold's cut and that time. "Now" was read after the fold. | reading | The time is compared with the start of the attempt, which is repeated if necessary. | `RestoreToATimeThatPassesDuringItsFoldHasEveryEarlierWrite` |
| Names were resolved by plain etcd reads. A stale one selected a deleted disk of the same name, which was then described or cloned, or "deleted" in place of the live one. | reading | Only attaching and its grant check use the hint; a stale one makes the attach fail. | `StaleReadsNeverSelectAnEarlierDiskOfTheSameName` |
| After a failover or a move, an in-place restore no longer needed `--force`, and fenced a running VM. | reading | A resumed attachment counts as a writer if the disk has a request number of it. | `InPlaceRestoreNeedsForceUnderAWriterThatResumedAtANewOwner` |
| A relay dropped outstanding requests and replies when the client half-closed after `NBD_CMD_DISC`. The protocol requires that they are handled. | the NBD specification | The relay forwards the half-close. | `test_requests_before_disconnect_are_answered_after_half_close` |
| A truncated qcow2 file was imported without an error, since QEMU reads missing clusters as zeros. | use | `qemu-img check` runs first. | `test_import_converts_other_formats` |
| Streamed writes of exactly 256 KiB queued up to 32 MiB per connection outside the buffer pool. | reading | They take pool space, or go through the log if there is none. | `SmallPayloadsThatAreBeingStoredTakeSharedBufferSpace` |
| A connection that stalled right after a large write kept that write's buffer outside the pool. | reading | The buffer shrinks before any wait. | `ShrinkingReleasesALargeMessageAndKeepsTheBytesAfterIt` |
| Each streaming writer of a rate-limited disk held 32 MiB of the pool, so eight delayed every large request of the thread. | reading | Such disks do not bypass the log. | `RateLimitedDiskQueuesNoPayloads` |
| A reversed range, or one that starts in the future, gave an empty log instead of an error. | use | Both are refused. | `RefusesRangesThatStartInTheFutureOrAfterTheirEnd` |
| Three rules had no removable guard: the revision comparison of a commit, the fold before a restore, and pins as roots. | the [index of rules](../safety-rules.md) | Guards and scenarios were added. | |

The tests of the first four were also run without their fixes, and failed. The simulation had missed the first
three, whose triggers are a time in the future, a reused name, and a missing refusal.

This check read the store and missed three bugs, which [the simulation's sweeps and their analysis](../decisions/simulator.md) then found. In each, a
damaged copy was not replaced although the health was `ok`: after a power loss, after a handoff, and after a restart.
It also missed that [an idle node's rollback](../../store/decisions/store-placement-and-repair.md#the-write-mark-of-an-idle-node) could go
undetected; that fix, `be40311`, came after the last run below.

`disk export` was slow on a huge sparse disk, and left a file after a signal; both are [fixed](../../cli/measurements/command-timing.md).
The limits that reading turned up are in [Guarantees](../../../docs/guarantees.md), under the promise that they limit.

## Comparison with the specifications

A second model, which had also written none of the code, read it against the [texts](#sources). None of the mismatches
loses data or gives a wrong answer.

| the text says | the code did | fix | test |
|---|---|---|---|
| etcd: after `compact_revision`, never watch from that revision again. | A stream watched for its fence from its record's revision. Once that was compacted, after 10 to 20 idle minutes, it sent ten watches and ten reads a second. The simulated etcd did not end such watches. | It watches from the revision of its last read. | `IdleStreamDoesNotPollEtcdAfterCompaction` |
| etcd: at most 128 comparisons, and 128 operations in each branch. | Merged creations were bounded only by their comparisons. Once an image had a third key, 43 concurrent ones made a transaction that was refused and resent forever. | Both lists are bounded. | `ManyConcurrentCreationsFitEtcdTransactions` |
| etcd: a compacted and a future revision are both `OutOfRange`. | Both were final, although the second only means that this member is stale. | The other members are asked. | `etcd_store_test.cc`, which now expects `kUnavailable` |
| NBD: TLS 1.2 must be supported. | It required 1.3. | 1.2 with ECDHE and AEAD ciphers. | `test_nbd_speaks_each_tls_version_and_ends_with_close_notify` |
| NBD: the server must shut TLS down after `NBD_CMD_DISC`. | It closed the socket, as did the relay. | Both send `close_notify`. | the same |
| NBD: the option after a refused one must be parsed, and 32 MiB is no denial of service. | It closed after an option above 16 KiB. | The data is skipped. | `ContinuesAfterAnOversizedOption` |
| NBD: no `NBD_REP_ERR_TLS_REQD` once TLS runs. | A relay whose own credential was refused sent it. | `NBD_REP_ERR_POLICY`. | none |
| fsync(2): a new entry is durable only after its directory is synced. | The parent of a new data directory was not synced. | It is. | none; it needs a real power loss |
| io_uring: a request that has started cannot be cancelled. | A killed process's writes could land after its lock was released. | [Below](#late-writes). | `RestartWaitsForOperationsInFlight` |

Departures that stay: `NO_HOLE` reserves nothing, and a write to an allocated range can get `ENOSPC`, since every write
takes new space. `NBD_REP_ERR_SHUTDOWN` also stands for an unavailable cluster. Between Varve's own processes, a
connection is dropped without `NBD_OPT_ABORT` or `NBD_CMD_DISC`, and requests ignore the advertised minimum size.

These were compared and agree:

| | |
|---|---|
| NBD | every constant; client flags; each option's syntax and errors; state across `STARTTLS` and `SET_META_CONTEXT`; block sizes; command flags; error values; chunks; block status |
| etcd | prefix ends; paging at one revision; `count` under `limit` and `min_mod_revision`; duplicate keys; which transactions go through Raft; a `NOSPACE` error for a transaction that was applied; omitted default fields; the gateway's response size |
| io_uring | short transfers; `EINTR`, `EAGAIN`, `EBUSY`; overflow, and `EBADR` as fatal; `EALREADY`; buffers and descriptors held until completion; `DEFER_TASKRUN`'s single thread; a sync is submitted only after its writes have completed |
| files | `O_DIRECT` alignment from `statx`; sync after `fallocate`; sync before `rename` and of the directory after it; no retry of a failed sync |

## Known weaknesses

Each test of a fix that this section names, and the first two tests above, were also run without the fix, and failed.

### Late writes

A process submitted 64 direct writes of 1 MiB and killed itself. In ten of ten runs the device still had 2 to 16 writes
in flight when `waitpid` returned. The process's `flock` on the file was released 56 to 109 ms later, with none in
flight: such a lock belongs to the open file, to which each request holds a reference. So every file is now opened with
a shared lock, and a node takes each file's exclusive lock once before it starts. Registering one lock file with each
ring would save that pass, but rests on the undocumented order of a ring's teardown.

### Short rollbacks

Detecting every rollback of the log would put etcd on the path of each write. It is cheaper to assume one: a holder that has
restarted now counts as impaired until its segments are folded, which was already urgent. The store has no such cheap
answer, because assuming a rollback means probing every object of the node. Recording the observed write marks in each
fold's commit, or delaying folds until the marks are published, would close it, at 3 KB per commit with 200 nodes or 0.5 s
per restore. Neither was built.

### More than two losses

`cluster accept-loss` ends a stream before its first missing batch. Three things made it more than that. A successor may
have inherited the lost entries and added its own, so it is fenced first, and its entries after the gap are dropped.
A gateway would resume and find acknowledged writes gone, so the disk's record fences earlier attachments. And on nodes
with all roles the store is damaged too, so that a disk may be impossible to delete while it stops collection;
`disk purge --damaged` removes the record without reading anything. A silent holder must be removed first: `lost` is not
enough, because such a node can return.

### Inherited entries

One fold loaded every inherited payload. It now takes at most a quarter of the bound, inherited entries first, and shrinks
like any other when collection overtakes it (`FoldsInheritedEntriesInBoundedPieces`). The limit on a stream's disks became
an option, so that four disks test it (`ConcurrentAttachesStayWithinTheDiskLimitOfAStream`).

### The 44 s stall and the 38 restored copies

The record of [that run](faults-on-real-machines.md) was not at hand, so neither cause can be proved.

| candidate for the stall | status |
|---|---|
| TCP doubles its retransmission interval during a partition, and the gateway kept a stalled connection whose owner answered pings. The simulator delivered held packets at once. With backoff, a partition of 13 s stalled a disk for 25.4 s; a second fault at that moment makes it 51 s. | Fixed: the gateway reconnects, within 3 s of the partition's end (`ResumesSoonAfterItsOwnPartitionEnds`). RPC connections already closed on silence. |
| After a power loss of all servers, takeover needs every member that is not lost. One kept down costs the outage (up to 18 s) plus `lost_after` (30 s). | By design. |
| With a rolled-back node unrepaired, a read waits for a paused or cut-off holder. | By design. |
| Collection starved a fold in the same run, and admission waits for the fold. | Fixed then, and now also for inherited entries. |

A scrub does restore garbage that one node has not swept, and nothing after the next complete cycle
(`RestoresGarbageThatOneNodeHasNotSwept`, which changes no product code). Sweeps were running during that scrub.

### The rare failure of `test_two_nodes_return_with_old_disks`

It passed 400 of 400 runs, four at a time on a loaded machine: 150 on `a10eb4d`, 150 on `9de7504` and 100 on `5733f70`.
A failure rate of 1 in 75 would give that result with a probability of 0.5%.

## Review of the tuning

Every change to `src/` and to the C++ tests from `a10eb4d` to `fcd4a5e` was read for durability, ordering, buffer lifetimes
under cancellation, and bounds. The reverted patch design and the benchmark scripts were not.

| finding | fix | test |
|---|---|---|
| An image's third key overflowed merged etcd transactions. | [Above](#comparison-with-the-specifications). | |
| The store paused for a multiple of its last I/O's duration, without a bound. A stall of 9 s blocked a node's puts for 18 s more, or its compaction and sweep for a minute. | At most 20 ms and 250 ms. | `AStallDoesNotCauseALongerPause` |
| After a failed read, compaction released its lock while earlier relocations were still queued. | It awaits them. | none |

No fault test was relaxed. The expectations of the batch pacer and of deferred commits changed with their designs. The
store's model test now confirms its losses before the last sweep, as a node does, since the marker of an unconfirmed
loss rightly stays on disk; its limit of 12 KiB is unchanged. Its puts are now all deferrable.

One cost stays: cancelling a put or a read-ahead that runs on another loop no longer stops it, so its buffers outlive a
closed connection's share of the pool until it ends.

The C++ tests pass under ASan and UBSan on `5733f70`, as do 100 fresh simulator seeds. On an earlier commit, 300 seeds also passed with
TCP's retransmission backoff, which the cluster simulation otherwise leaves off.

## Changed tests

Every change to an existing test up to `50b4c58` was read.

| change | judgement |
|---|---|
| `1ab5be1`: the log's random test turns stale etcd reads off when the faults end | Right for the check that had failed, a deadline for dropping deleted batches, which random staleness can exceed. But it also took stale reads from the last recoveries. They now stay on until the last stream is deleted. |
| `454fd08`: the gateway's first fenced write gets `EIO`, not `EPERM` | As strict. The write had reached the paused owner's socket, so `EPERM`, "not applied", claimed more than the gateway knew. The test still demands an exact error, `EPERM` for the next write, and the newer data. It now also checks that the log has no third entry. |
| `e11924a`: the simulation accepts `EIO` for a write, and for a past state through the gateway | The same cause, or a state that expired while the gateway reopened it. A live read with `EIO`, and a gateway that fails an unfenced client, still fail the seed. |
| `ebcfeaf`: after a member's pause, the etcd test only expects that the key exists | Plain reads may be stale. An exact comparison through a current read was added. |
| `2069864`, `26ac828`: 60 seeds became 40, 12 became 8, and 4 became 3 | The dropped seeds pass, and are back. |
| `345c4d1`: the random test no longer has to detect the removal of `log.confirm_deletion` | The rule has a scenario of its own. |
| `4179c1d`: ten layers instead of nine | A change of the design, explained in [the map](../../history/decisions/map.md). |
| `e999076`: twelve layers instead of ten, and an attach may read 129 objects instead of 65 | Both limits follow constants that were raised to save space, so they are as exact as before. But the product's worst case is worse, and the second limit now moves with its constant. |
| `08abc1a`, `42cea86`: a shorter collection interval, and four balancing moves instead of two | Changes of the design; both expectations are still exact. |
| `50b4c58`: the simulation scrubs before it destroys two more nodes, if bits were flipped since the last scrub | Needed, since unread damage is a third loss. In those seeds the scrub can hide a fault of the repair; the others are as strict as before. |
| `test_history_passes_checker` stopped injecting faults when its load ended | It now repeats such a round under a new load. |
| The greedy clients' test only measured memory | The node now runs under `RLIMIT_DATA`. |

## Recorded runs

`bench/fault_run` on six nodes in tmpfs, through a gateway, with a retention of 20 s and collection cycles back to
back. Each round takes two random nodes and kills, pauses, wipes or rolls them back; or drains one and kills the
other; or kills all; or pauses one with two etcd members. Disks are moved throughout. The 32-core VM was shared with
builds, at load averages of 30 to 110, so stalls and repair times say nothing about speed.

| commit | seed | seconds | fault rounds | collection cycles | writes | reads | result |
|---|---|---|---|---|---|---|---|
| `2853883` | 1273530250 | 120 | 15 | 24 | 876,493 | 526,991 | clean |
| `4d4e75a` with most of these fixes | 2307788973 | 300 | 20 | 37 | 2,951,439 | 1,776,436 | clean |
| `3ace952` with these fixes | 347374130 | 100 | 13 | 19 | 752,113 | 452,240 | clean |
| `44cc5e3` | 2829044273 | 100 | 13 | 17 | 742,999 | 445,919 | clean |
| `16b85be` | 3570194769 | 150 | 18 | 19 | 1,127,637 | 678,226 | clean |
| `e99db17` | 802835436 | 80 | 11 | 18 | 602,642 | 363,047 | clean |

No client saw an error or lost its connection. In each run the checker also rejected six changed copies of a real
record: a lost write, an extra entry, a refused write that was applied, a fenced write, a stale read and a wrong
restore. It accepted a copy that was rewritten without a change.

The final scrub restored 7 copies in the first run and 54 in the second, and found none corrupt. The presumed cause is
garbage that only some replicas had swept. Since the third run, four collection cycles come first and the scrub must
restore nothing, which held.

Some moves and collection commands fail while nodes are down; the tool counts them and does not examine their errors.
These runs have no partitions and no real power loss, which need separate machines, and check the contents of
expired entries only through reads.

## The runs on the tuned code

A third model, which had written none of the code or of its fixes, repeated the recorded runs on rented machines, for
37 core-hours. `48d7ee5` was then the last commit that changed `src/`. The load was like that of [the later runs](#the-runs-with-sends-by-reference).

| setting | commit | seed | seconds | writes | reads | result |
|---|---|---|---|---|---|---|
| one machine, disk, `--rate 2000` | `921e7f1` | 2398905431 | 1,020 | | | **`ENOSPC`** after about 6 minutes; not checked |
| one machine, tmpfs, `--rate 1500` | `921e7f1` | 953855824 | 1,020 | | | **`ENOSPC`** after about 11 minutes; not checked |
| nine machines | `921e7f1` | 1180052656 | 1,080 | 10,666,016 | 5,941,636 | clean |
| one machine, disk, `--rate 700` | `48d7ee5` | 2468800172 | 1,020 | 1,787,599 | 1,074,141 | clean |
| one machine, tmpfs, `--rate 900` | `48d7ee5` | 3699014663 | 1,020 | 2,301,781 | 1,384,353 | clean |
| nine machines | `48d7ee5` | 1756967153 | 900 | 8,891,313 | 4,947,670 | clean |

In each run on `48d7ee5` the checker rejected all six planted violations and accepted the control. In the first run on nine
machines it rejected five; the script that plants the sixth ran out of memory. No final scrub restored a copy. In the last
run, direct clients left 10,429 writes unanswered, of which 1,158 had been applied. A client that shares no code with Varve
made 766 exports, 96 of them of clones, and 135 in-place restores during the faults, and each matched its own hash of that state.
Six more such commands failed with an error.

**The two full clusters.** `bench/fault_run` asks for 50 GB and had 22 and 24 GB. Space was not leaking: cycles went on
condemning about 1 GB each, and usage fell between the peaks. But cycles took 10 to 35 s on the saturated machines, and a
rollback copies two nodes' directories. Both loads ended around such a copy. Larger machines were not available, so the rate was
lowered; the repeats had at least 7.5 GiB free in every sample.

**Slow repair limited the faults.** The first schedule lost a node only while the health was `ok`. After two nodes were wiped, that
took 15 minutes, so it wiped three directories and rolled back none. The second loses the same two nodes again without
waiting, which still is two losses, and turns to another pair once the health is `ok`. That came after 11 minutes, too late for
the second pair. A sender repaired 2.3 MB/s. Without load, the rest of a repair took 30 s. The suspected cause is that a busy
node reads four objects at a time, which makes a batch 64 serial reads; no other value was tried.

**Stalls.** The longest were 23 s in the first run on nine machines and 16 s in the second. Every latency above 11 s overlapped a
partition, a power loss, or a pause of up to 40 s for a snapshot while wiped nodes awaited repair; or it was the open loop's queue
after one. That match is by time, not by tracing requests. The loads at queue depth 1 were left out of it, since their queue
lasts for minutes.

**Two of four rollbacks went unreported by the log,** though the store reported all four. By the nodes' logs, one node had joined no
segment since its snapshot, and the other only for its last 2 s, which is the documented limit.

**Not covered:** clock jumps, bit rot and `accept-loss`; power loss and partitions on one machine; a killed gateway; a scrub that
completes during faults, since each was interrupted; and past states of the short-retention disks before their last 90 s.

### Reading

| change | judgement |
|---|---|
| `694ba9c`, `f55e60e`, `7495183`, `d579c21`, `2064c29` | No finding. A loss is accepted only when every holder that is not removed has answered, and a stale recovery cannot revive the lost entries, since it misses their batches. |
| most of `src/` from `fcd4a5e` to `48d7ee5` | No finding. The compressed append has unit tests, but no simulation sets its threshold. |
| `IsRestoredByRollAndFold` expects that a restart ends redundancy | Stricter on the product. But the wipe that follows is now checked in a stream that is impaired already. |
| etcd's future revision is `kUnavailable` | As exact as before. |
| the store's model test confirms losses | Right, and its limit is unchanged. It no longer makes urgent puts. |
| `batch_pacer_test.cc`; `pack_writer_test.cc` | The expectations follow the new constants and are exact; the second file is new. |
| `6de699d`: `SyncsBeforeAcknowledging` cuts the power 16 times | Stricter: its first round is the old test. |

## The runs with sends by reference

A fourth model, which had written none of the code, read the changes from `7dfc2ed` to `de88a6d` and repeated the recorded
runs on `de88a6d`, for about 23 core-hours of rented machines.

### Reused pages passed their checksums

The first design of [sends by reference](../../runtime/decisions/zero-copy-sends.md) freed a closed connection's buffers while a paused peer could
still read their pages, and relied on CRC32C to reject the new contents. But those are other guest blocks at the same
alignment, and all blocks that end in their own CRC32C have the same CRC32C. Reading found this, and it was then reproduced:
ten clients wrote such blocks to a local cluster while one or two nodes at a time were paused for 7 to 11 s. A script
then compared the SHA-256 of each uncompressed record in the packs with its name.

| build | load | seed | pauses | records | wrong records |
|---|---|---|---|---|---|
| before `de88a6d` | self-checksummed blocks | 3599705735 | 4 | 4.0 M | **6,956**, all on the three nodes that had been paused |
| `de88a6d` | the same | 3599705735 | 4 | 3.7 M | 0 |
| `de88a6d` | the same | 693581977 | 5 | 5.9 M | 0 |
| `de88a6d` | `varve bench --history`, closed loop, 66,000 writes/s; a gateway killed after each pause | 1284205581 | 5, of one node | 8.6 M | 0 |
| `de88a6d` | the same, 75,000 writes/s | 237076522 | 5, of two nodes | 7.1 M | 0 |

In the first run the health was `ok`, the scrub reported nothing, and every read was right, since another copy was intact.
**No check of the project would have found it:** the benchmark's blocks have unrelated checksums, the simulator copies
what it sends, and a scrub verifies CRC32C, not SHA-256. That last gap stays. The two benchmark histories passed the checker,
with 4.9 M writes each. The same hazard in the log, where a successor could have read wrong payloads, was not reproduced.

### Recorded runs with sends by reference

[Failures](../../bench/measurements/figures-of-af1c1a6/failures.md#random-faults-on-separate-machines) describes the load and counts the faults.

| setting | seed | seconds | writes | reads | result |
|---|---|---|---|---|---|
| one machine, disk, `--rate 2000` | 2540576029 | 1,020 | 5,116,562 | 3,067,775 | clean, in at most 27 GiB |
| one machine, tmpfs, `--rate 1500` | 3771463031 | 1,020 | 3,831,434 | 2,302,067 | clean, in at most 22 GiB |
| eight machines, TLS, 8 GiB per server | 1824245820 | 720 | 4,510,046 | 2,615,051 | **`ENOSPC`** after about 500 s; **the checker rejected one of eight loads** |
| eight machines, TLS, 16 GiB per server | 1824245820 | 720 | 6,736,302 | 3,919,514 | clean |
| eight machines, plaintext, 16 GiB per server | 3573459945 | 180 | 1,726,741 | 1,009,422 | clean; the machines were returned before its scrub ended |

In all five the checker rejected the six planted violations and accepted the control, and the other four scrubs found nothing.
In the clean run with TLS, clients left 9,754 writes unanswered, of which 2,064 had been applied. A client that shares no code
with Varve made 132 exports, 48 clones and 42 in-place restores during its faults, and each matched its own hash of that state.
Four more such commands failed with an error. Two earlier starts on one machine ended before any load, since their ports were in the
kernel's ephemeral range and in use; the runs then got network namespaces of their own.

**The full cluster.** No collection cycle ended for 324 s: cycles took 29 to 88 s, and the faults kept interrupting them. Two nodes
were awaiting repair. Once the load had stopped, the stored bytes fell from 26 GB to 13 GB. Refusing writes is within
the promises, but the run lost its last 220 s of load. The repeat has the same seed, rates and schedule. It adds a second device per server, whose unsynced
writes a power loss does not drop, and retains the whole history of the rejected load. It had a gap of 248 s between cycles, and stored up to 43 GB.

**The rejected load.** The message was `fenced write applied: sequence=69299`. That disk's client had stopped at `ENOSPC`, so all its
69,324 entries had expired before the check. 69,267 writes were acknowledged and 328 unanswered, on 19 connections. This is
[the case](../../../docs/testing.md#the-history-checker) in which the checker's bounded search can reject a correct history. A separate script
chose 57 of the unanswered writes, as a prefix on each connection, and that order explains all 37,257 reads and every block of the final
disk. So the record is consistent with the promises; the log that would show the real order was gone. The checker should say that its
search ended undecided, instead of naming a violation.

**Repair** is faster, but still slow. For 37 s after two nodes were wiped, with no other fault, each sender moved 4.3 to 5.3 MB/s, and
3.2 to 5.4 in the run that failed. Over the following ten minutes of faults the mean was 2.4 to 2.8 MB/s, handoffs included. The earlier
2.3 MB/s came from other machines that were 80% busy, against 50 to 60% here, so this is no controlled comparison. The health stayed
`degraded` until 83 s after the load, and the schedule therefore never turned to a second pair of nodes.

**Stalls.** The longest were 21 s with TLS and 25 s without. During the second, one rolled-back node was down for 19 s, the other was
wiped, and further nodes were killed, paused or cut off; the controller logged that recovery was waiting for them. The first was not traced.
The log and the store both reported all four rollbacks of the clean runs.

**Not covered:** wiped etcd members, bit rot and `accept-loss`; a node seen to be declared lost in a clean run; a scrub during faults; past
states of the short-retention disks before about their last 80 s; self-checksummed blocks across machines; Linux 6.1, since
the machines ran 6.18 and 7.3; and a host with hugetlbfs pages.

### Reading the changes

The system calls were judged from the model's knowledge of their manual pages and of the kernel; no source was opened.

| change | judgement |
|---|---|
| `77edd4e`: sends by reference | The finding above. Short and refused transfers, `IOV_MAX`, a pipe that is denied its size, `SIGPIPE`, and io_uring on a non-blocking socket are handled. |
| `de88a6d`: abandoned pages are unmapped | Closes it. Only whole pages of one allocation are referenced, and a flagged allocation is never overwritten in place. Pages that cannot be unmapped, such as those of hugetlbfs, leak. Its changes to three tests follow the new interface. |
| `5ec901b`: non-temporal copies | No finding; each copy ends with a fence. |
| put hedging, `feaf80c`, `3688b75` | No finding; they change only timing. |
| `2b92968`: no takeover quota for an unreachable owner | Safe, since a takeover always is. But `kUnavailable` also stands for a full send queue and for a connection that has just closed on silence, so an overloaded owner can occasionally bypass the quota. |
| `CompactionYieldsOnlyWhileItFreesMoreThanIsPut` | As strict for the new design, and now two-sided. But the product promises less: 100 puts used to end the yielding, and the test now requires that they do not, and that 400 do. It does not distinguish the two paces without pauses. |

## The runs on the final code

A fifth model, which had written none of the code, read the three changes from `de88a6d` to `5b12369` and repeated the recorded
runs on `5b12369`, for 5.2 core-hours of rented machines. Each run was made once, without TLS.

| setting | seed | seconds | writes | reads | longest stall | result |
|---|---|---|---|---|---|---|
| one machine, tmpfs, `--rate 1500`, 52 rounds of faults | 1432533940 | 600 | 2,254,398 | 1,352,066 | 3.8 s | clean; scrub of 3.2 M copies |
| eight machines, 16 GiB per server | 1651819719 | 300 | 2,843,098 | 1,654,692 | 21 s | clean; scrub of 6.7 M copies |
| one machine, self-checksummed blocks, 5 pauses of 7 to 11 s | 2522383290 | 70 | 7.3 GB | all of it | | no wrong SHA-256 in 5.6 M records |

In the first two the checker rejected the six planted violations, none of them as `undecided`, and accepted the control. No scrub
restored a copy.

The eight machines had 31 kills and pauses of nodes, 19 of etcd members, 6 kills of a gateway, 3 wipes, 2 rollbacks, 5 partitions,
6 clock jumps, and 5 power losses: of one server, of two, and three times of all seven. A power loss drops the unsynced writes of only one
of a server's two devices. Twelve `cluster gc` commands completed. Clients left 4,758 writes unanswered, of which 690 had been applied.
The client that shares no code with Varve made 54 exports, 23 clones and 27 in-place restores, and each matched its own hash of that state; two more
restores failed with an error. All 1.2 M uncompressed records had the right SHA-256. The log and the store each reported five losses,
as many as the wipes and rollbacks. The health was `ok` 54 s after the load.

**Not covered:** TLS, a local disk, and what [the previous runs](#the-runs-with-sends-by-reference) left out. No run
provoked a failure to unmap, which only its unit test does. The recorded loads include short retentions, so their cycles mostly fold at full speed.

| change | judgement |
|---|---|
| `4631a45`: `undecided` | As strict as before: the search, its bound and the error code are unchanged, and only the message differs. `bench/fault_run` would still count an undecided check of a planted violation as a rejection. |
| `833cef1`: copying after a failure to unmap | Right. The allocation still leaks, and is never reused; requests that were already referenced can leak too, but no later one. The switch is permanent and is not logged, and a page that the kernel repopulates between `madvise` and `mincore` would also set it, which costs only speed. |
| `5b12369`: full speed for short retentions | Changes only timing, to the pace that every cycle had before `3688b75`. It has no test of its own. |

`splice_pipe.cc` and `buffer.cc` agree with vmsplice(2), splice(2), mincore(2) and `MADV_DONTNEED` in madvise(2), in Debian 12's edition: the socket is
non-blocking, as `SPLICE_F_NONBLOCK` alone would not ensure; vectors stop at `IOV_MAX`; addresses are page-aligned; and only the
lowest bit of a residency byte is read. Two things rest on the kernel instead:

- madvise(2) says that a range of hugetlbfs pages is rounded **up**, which would zero the neighbouring allocations. Kernel commit `8ebe0a5eaaeb`,
  of October 2022, rounds it down; it precedes Linux 6.1, which Varve requires. The call can then succeed without unmapping anything, which `mincore` detects.
- No manual page promises that a spliced page keeps its contents after `MADV_DONTNEED`. It follows from the reference counts that splice(2) describes, and
  `LatePeerReadsTheOriginalBytesAfterTheirMemoryIsReused` tests it.

## Sources

- NBD: all of `doc/proto.md` in NetworkBlockDevice/nbd at `d420410`.
- etcd at `v3.4.23`: the key-value and watch messages of `rpc.proto`; `limit.md`, `api_guarantees.md` and the start of
  `api_grpc_gateway.md`; the handling of ranges, transactions, quotas and errors in `etcdserver`; `embed/serve.go`.
- Debian 12's manual pages: the errors of io_uring_enter(2), io_uring_prep_cancel(3), io_uring_prep_fsync(3),
  io_uring_prep_write(3), `NODROP` and `DEFER_TASKRUN` in io_uring_setup(2), flock(2), fsync(2), and `O_DIRECT` in open(2).
  The sources of ext4 and XFS were not read: the code relies only on what these pages promise.
