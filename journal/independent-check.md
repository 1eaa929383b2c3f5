# Independent check

A model that had written none of the code made this check. It listed the promises, which became
[Guarantees](../docs/guarantees.md); read the log, disk, store, collection, NBD, runtime and etcd code and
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
| Three rules had no removable guard: the revision comparison of a commit, the fold before a restore, and pins as roots. | the [index of rules](safety-rules.md) | Guards and scenarios were added. | |

The tests of the first four were also run without their fixes, and failed. The simulation had missed the first
three, whose triggers are a time in the future, a reused name, and a missing refusal.

This check read the store and missed three bugs, which [the simulation's sweeps and their analysis](simulator.md) then found. In each, a
damaged copy was not replaced although the health was `ok`: after a power loss, after a handoff, and after a restart.
It also missed that [an idle node's rollback](store-placement-and-repair.md#the-write-mark-of-an-idle-node) could go
undetected; that fix, `be40311`, came after the last run below.

## Found and not fixed

- io_uring can complete a write after its process has been killed and its directory lock released. If the device
  holds such a write until the next process has recycled that log file, it damages one copy, which checksums detect.
- A server thread checks its number of disks before an acquisition, and does not count those in flight. About 14,000
  concurrent attaches to a thread that owns almost 10,000 disks would exceed the size of its table, and end the process.
  Commit c53cc83 has since counted them; it has no test, which would need 20,000 disks.
- Inherited payloads are not counted in the bound on unfolded bytes. A node that takes over several full streams
  loads up to 512 MiB for each.
- `disk export` asks for the allocation 1 GiB at a time, so an almost empty disk of 1 PiB was not done after 40 s.
  A signal leaves its `.partial-PID` file behind. Both have since been fixed ([command timing](command-timing.md)).
- The other limits that reading turned up are in [Guarantees](../docs/guarantees.md), under the promise that they limit.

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
| `4179c1d`: ten layers instead of nine | A change of the design, explained in [the map](map.md). |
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

## Sources

- NBD's `doc/proto.md`: the sections on command flags, structured replies and request types were opened; the
  handshake was compared from memory. `NO_HOLE` reserves no space, which departs from it and is documented.
- etcd's and io_uring's behaviour was compared from memory: paging at a fixed revision, compaction, transaction
  limits, ambiguous commits, short transfers, `EINTR` and `EAGAIN`, cancellation and queue overflow. The first open
  item above is the only mismatch.
