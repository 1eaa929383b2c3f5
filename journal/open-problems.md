# Open problems

Unfixed bugs and unfinished work. Delete a line when it is fixed.

## Bugs with a test

The [README](../README.md#known-issues) lists each with its test. Search this directory for that test's name to find the entry with the attempts and arguments. These losses and wrong answers have a fix left to try:

| bug | what is left to try |
|---|---|
| An idle QEMU in another network namespace escapes its fence after the loss of the gateway with its keeper | [a privileged query in that namespace](bug-other-network-namespace-escapes-fence.md) |
| A QEMU escapes its fence while a gateway is paused after a crash | [restarting the timeout after a stall](bug-paused-gateway-ends-retry-timeout.md) |
| An import through a link takes the backing file beside the link | [a refusal if the target has another](bug-import-through-links.md) |
| A dead TCP client's unacknowledged writes land between two clones of `@now` | [a probe after each resolution](bug-abandoned-write-between-two-clones.md), which would delay live writers |
| An import misses the truncation of a raw backing file on a server | refusing every URL, which would also refuse the exact import of an overlay on an export |
| `restore-many` that is killed | [a stored list and a prepare phase](bug-restore-many-is-not-atomic.md), which need a new cluster version |
| [An outage with a removed node](bug-outage-with-a-removed-node.md) is missed, and [an ended one](bug-ended-outage-stops-expiry.md) can still count | recording in the table which nodes each partition has lost since its last complete repair |
| Three short store rollbacks, or three losses in a stripe group, at the health `ok` | [checking only the recent references, and a count of each group's losses](bug-three-store-rollbacks.md), which need new formats |

The entries of the others argue that no fix exists: reconnecting direct and TCP clients, [a node that a stalled QEMU adds and removes](bug-new-node-takes-writer-attachment.md), `accept-loss`, three short log rollbacks, a truncated raw image, and a paused 0.1.0 binary.

Stalls and refusals with a fix left to try: etcd's quota, a move's commit during an outage of etcd (a handover in two phases, with a new cluster version),
a gateway's frequent restarts, [collection under frequent faults](bug-collection-needs-every-member.md) (without two members, a member of 2+2, or a group's leader), a command that releases the pin of a gateway that never returns,
[cycles during a slow fold](bug-cycle-fails-slow-fold.md), [readers of many disks that resume at once](bug-mass-resumption-never-ends.md), [a full log pipe](bug-gateway-log-pipe.md), [a disconnect just before a takeover](bug-many-disconnects-leave-writers.md), [the log's failed device](bug-first-device-stops-store.md).

## Seen, but without a test

- [Not reproduced](repeated-fault-runs.md): stalls of 31 to 108 s in fault runs, a divide error in `gc_test`, a node's exit without a message, and 11 checker violations on a sanitizer build.
  The repeated runs were smaller than the originals.
- `bench/fault_run --tls --seed 3662085779` [exceeded its stall limit](stalls-in-fault-runs.md) in one of two runs after a fix, with 24.4 s on an overloaded machine, behind the gateway that it saturates and restarts.
  Seed 437216989 stalled there for 120 s at a load average of over 100, and for 10.6 s on a quiet machine. The upgrade run of seed 453631869 passed both runs after its fix, once with 12.2 s of 15.
- One run of a model's load script printed nothing for 8 minutes around its final reads. Its logs were not kept, and the same seed then passed. A similar hang was later traced to that script's own worker pool.
- With three of five nodes full and the others down, `ENOSPC` came at once instead of after a minute, as on 6a6ba3d.
- In the [benchmark](cost-of-the-fixes.md), the p99 of a load with 30% reads is two to four times that of 6a6ba3d, and varies widely.
- After an upgrade from af1c1a6, two shared disks needed `--force`. In another run, quiet disks stalled for 28 to 42 s on a saturated link to nodes of af1c1a6. Neither was examined.
- A node stayed down once after its restart during a replacement of etcd's authority. Its log was not kept.
- After two removals, an added directory and a change of domains, the removal of the only dead node was twice refused for over a minute. It was not traced, and passed twice after the later fixes of that guard.
- During an upgrade from 6a6ba3d whose nodes had lost data three times, the health alternated between `ok` and `degraded` for up to 100 s, since the older controller starts no check. Three removals and repeated losses of two nodes suffice.
- A gateway in its own PID namespace leaks pins at its restarts. 250 connections of one process that returned at once took 81 to 105 s of its CPU time.
- The scheduled run has no stall limit. On 8f637b3 its disks stalled for up to 33 s. On 4f6be2f, at a load average of about 100, its disks stalled for up to 99 s, against 46 s on b03ec22. That was not examined.
- With stripes, one run with two losses and damage on a third node had not finished its drain or repair after 80 s. With a scrub between its steps it passed.
- Under continuous faults on a loaded machine, `cluster scrub` three times exceeded a script's 150 s. One scrub during a sweep restored 562 copies, presumably garbage.
- With a node paused for 0.5 s about once a second, `test_same_upgrade_on_64_disks_stores_little_more_than_on_one` and the scrub test of `test_cluster_commands.py` fail. Neither failed without such pauses.
- A gateway that is killed before its first keeper has started loses its connections. One that is killed just after a handshake lost that connection in 2 of 30 tries, and in none 0.3 s later. Both are races.
- On 14 nodes at a load average of 200, the health was still `degraded` 120 s after a wiped domain had returned, and `ok` once the load had ended.

## Suspected from reading

- On a full cluster, a merge that exceeds 0.5% of the nodes still waits for other space.
- Nodes of an older release ignore the claims of changes, incarnations, cluster ids and the loss count, so those fixes hold only after the upgrade.
- A proxy's FIN or reset looks like its client's, and ends the need for `--force`. So can a send that fails for another reason than a timeout.
- Any peer can keep reopening all 16,384 connection slots of a port, or occupy the metrics port's four threads. Stalled trusted peers can hold an RPC listener's permits for 20 s per connection.
- The health does not report a gateway's pauses.
- The removal guard counts losses, not nodes, so it can ask for `--force` within two losses.
- The status does not name undecodable stripes.
- An empty store that an interrupted start of an older release gave an identity is refused as the third only after it has registered. A start that is admitted and then fails counts as one of the two until that node has run.
- A device that passes the probe at a start but fails the log's writes lets each start of its node reset `lost_after`.
- A device that keeps reporting damage after three losses starts a check of references with each report.
- A revert of `restore-many` leaves a reader fenced, unreported, if its gateway was disconnected during the restore.
- An import of a file on tmpfs misses mapped writes that are all undone before it ends. Elsewhere it can miss a writer whose last page faults fall in one clock tick around its sync.
- `store/last_loss_report` orders only the losses that a start reports. A running node's report can still fall into an update of the table.
- A TCP gateway that restarts in a new network namespace leaves the pins of its former readers.
- Nodes of 0.1.0 read grants from any etcd member, so a lagging one could fail a returning reader for good.
- A lost table of heads that no disk uses keeps the health `degraded` until its stream folds again or ends.
- A corrupt `probe` on a device that is too full for `fallback_probe` still stops the start.
- The import of a block device misses writes by other hosts, beneath the device, and on devices without statistics.
- A revocation's notice is lost if the revoking node fails together with etcd, or cannot reach the server.
- A clock correction that is shorter than the downtime of the last writes' log nodes leaves no evidence. Times stay refused if a period's process and its three witnesses all stop unverified, and for the disks that a frozen node wrote around its freeze.
- [Collection can copy duplicates](bug-collection-copies-duplicates.md) into a narrower code beside a full node while their other stripe has a member down.
- An undecodable stripe that is kept makes every cycle check all locators.
- A former host that boots [still evicts its replacement](bug-former-host-evicts-replacement.md) if either last ran an older release, if the replacement began with its copy at the same address, or if both start at once.
- A takeover waits if other files have taken the log device's last 68 MiB on more than two members.
- A partition that heals in the last 100 ms of an owner's check can fence a healthy owner.
- `disk export` and the nodes each read a limit about once a second. One that is lowered below 35 KiB/s within about 2 s before a purge can be known to the node only, and [the export then fails](bug-export-forgets-rate-limit.md).
- An export can time out beside a dozen other readers of a disk with a very low rate limit, or if all four of its nodes restart after its state has expired.
- A node that keeps losing its marks could keep finished mark tasks ahead of unstarted ones.
- `spec/log.pml` has no second process under one id. Lost flows are only in the simulation of NBD, not in that of the cluster or in a fault run.

## Reads

- Cold reads, sequential reads and the boot storm [miss their targets](reading-stripes.md). At 1 M reads/s the storm's p99 is 19 to 31 ms, as in af1c1a6, not 10.
- A large read waits up to 170 ms for a node that responds while its device stalls.
- Beside a tenant that reads as fast as it can, a quiet disk's read p99 was about three times its p99 alone, on a busy machine.

## Collection and repair

- Under [frequent faults](space-under-faults.md#what-remains) a cycle with stripes takes up to 28 times as long, and stored bytes reach 2.3 times the live ones.
- A store of up to 40 GiB is nearly full at 40% headroom, and its compaction then stops yielding. What that costs clients is not measured.
- `cluster gc` on nearly full nodes can end early after a restart. It warns, but the next cycle is not thorough.
- A thread without writes between two outages of nodes with space does not wait in the second.
- No Spin model covers the marks of a stripe's former holders. A simulator test does.
- `GcRestartTest` [exceeds its limit of peak bytes](bug-interrupted-mark-tasks-ran-last.md) by 0.3% with seed 59, one of 80. The seeds of CI pass, but depend on the exact schedule.
- A sweep checks at most 1 M duplicate locators. Obsolete ones beyond that stay until later cycles, a scrub, or the death of their blocks, and a scrub counts a superseded one that it completes as restored.
- Compaction can still exhaust a full cluster's reserves for a while. One run in 42 [stalled there](space-under-faults.md#a-full-cluster-without-a-way-out). None has since a second fix, but that fix is not shown to address its cause.
  While fewer than three nodes have space, a timeout of compaction's put is reported as a lack of space.
- With stripes, a cycle [computes](collection-with-stripes.md) to 6.4 to 9.9 h, but **to 21 to 25 h, not 12, if every write causes one copy** of a survivor.
- Four restarts make a cycle of 90 s 1.4 times as long, but [one of 10 s](collection-with-stripes.md#restarts) up to 4.1 times.
- A restarted node keeps its locators and history for a cycle if its peers' comparison makes no progress, or if it returns just as the stripes are finished.
- `cluster scrub` looks up every reference inside a cycle, which delays collection by about 14 h at full scale.
- [Repair](repair-rate.md#balanced-sources-and-a-window) computes to 4.9 h, without margin, from one run in which fragments of realistic size took only 18 s. On 15 and 16 rented machines
  it sent 51 and 59 MB/s per node, not 75, with p99 at 2.0 and 1.6 times, not 1.25. With three copies it sends 24.
- A node that restarts with empty devices computes to 120 h, since it alone receives its locators. A join during a repair makes the choice of sources uniform again.
- An [aged cluster](compaction.md#where-the-aged-cost-is) costs 1.30 times the CPU of a young one with three copies, and about 1.55 with stripes, not 1.25. With stripes its p99 is about 1.6 times.
- A restarted node compares the keys of all its fragments, not only the recent ones, so with stripes that cost follows its size. No cycle waits for it.
- A sender that restarts probes its partitions again from their start. The time left omits the narrowing of stripes, and overestimates fragments until the first is restored.

## Failures

- On [16 machines](takeover.md#on-16-machines), two failed nodes stall for 0.5 to 1.0 s, not 0.6, and a power loss for 8.2 to 8.6 s, not 8.
  No failed node there held an etcd member.
- While one of its log nodes is down, the first write of an idle stream needs an etcd commit, so it waits through an outage of etcd.
  In af1c1a6 it did not. That is the cost of [the idle mark](takeover.md#idle-streams).
- After an owner's failure on one machine, the load had not caught up at the end of [three of six runs](figures-of-aa17c5d.md), with latencies
  of up to 0.96 s; that happened once in six with af1c1a6. The cause is unknown.
- After a crash of all nodes, an idle disk on a busy stream still waits for a log node that stays down.
- A disk with unfolded large writes is folded before it moves. Clients without a gateway stay on a slow node.
- A node that was slow or restarted gets disks back only when another has 1.4 times the mean load, and a slow one is the last choice for 5 minutes.
- The controller's election and the etcd client do not use `PeerHealth`.

## Many machines

- On [249 machines](fleet-packets.md#what-remains) the p99 was 109 ms, not 105, and the longest stall 1.2 s, not 1. One healthy node was fenced. That is one run, in which a cycle reached its marking only as the load ended.
- At 150 saturated nodes, a cycle slows folds by up to half while it marks, and two nodes once stalled for 4 s. A fold still sends three requests to every node.
- A boot storm that reads only a megabyte per clone loads one store node 2.3 times the mean, since those blocks are in few fragments.
- On 16 machines a write takes [10.1 ms and 124 µs](default-layout.md#aged-on-sixteen-machines), not 7 and 70.

## Stripes

- `erasure_coding` is [off by default](default-layout.md#the-condition-for-the-default) until its fault runs pass. The headline and the production tables were measured with it.
- A scrub [restores garbage](fault-runs-with-stripes.md#owners-that-keep-different-garbage) that compaction is just dropping, or that an owner has kept by missing the last sweep.
  The rate of a sweep has not been measured on quiet machines since owners exchange their filters.
- With stripes, `bench/soak` [fails its space and memory limits](default-layout.md) at its shortest settings, where copies pass. In 20 minutes it passes,
  but the two nodes that are never killed reach 565 and 762 MiB with caches of 8 MiB, and still grow by about 4 MiB per minute. That is [the allocator's peak](bug-soak-limits.md), not a leak.
- A put sends look-ups and locators to every node, and a restart lists each of its groups on every node.
- On five nodes, data that compresses 2× is [stored](small-locators.md#with-the-coded-log) 1.87 to 1.88 times, not 1.85. Device bytes miss their targets by 2% at 20,000 writes/s,
  and for unique data are 4.6, not 4, where some batches are coded.
  Every owner keeps filters for locators.
- The fold, the store and etcd [still cost](fold-cost.md) about 30 µs per write, not half of that.
- Disks that hold the same data at different addresses [do not share their maps](shared-hash-pages.md#limits), so such an upgrade of 64 disks computes to 2.4 times that of one, not 1.2.
- [Aged, on 16 machines](default-layout.md#aged-on-sixteen-machines), stripes cost 12 to 18% more CPU time than copies. With copies, the write p99 exceeds 90 ms about every eighth second, for an unknown reason.
- Cold random reads cost more than from copies, and a block whose locator is not cached takes two round trips.
- Blocks that were written as copies while nodes were down stay copies. A 2+2 stripe without garbage is widened only by `cluster gc` or when space is short.
- While a member of a stripe is down, its blocks are stored again instead of deduplicated, and the stripe is not compacted.
- A partial stripe that exists when its group changes, or when all its members restart, stays until every lost node is removed.
- A stripe that has lost every fragment is found only by a sample or a scrub.
- `bench/production --erasure-coding --scenarios mixed` once had a write p99 of 9.6 s, on overloaded cores where af1c1a6 made no progress at all. It has not been repeated on a quiet machine.
- The stalls of [the coded log](coded-log.md) have been checked only in the simulator.

## Gateway

- Its CPU time per write is [0.36 to 0.48](figures-of-ef09c84.md) times that of af1c1a6, not a third, and large reads in plaintext cost more than before ([multiplexing](multiplexing.md)).
  One read per second [ends its deferral of input](gateway-cost.md), and `mixed` and `database` cost about 0.9 of af1c1a6, not half.
- Without `reconnect-delay`, a running VM sees a new disk size only by migration or through QMP.
- A gateway that restarts more often than a request takes [never completes it](fault-runs-with-stripes.md#a-gateway-that-stalls). With a sixth of a core, 1 MiB took up to 8 s.
- At a load average of over 100, three disks of a fault run [stalled for 51 to 53 s](fault-runs-with-stripes.md#runs) behind a gateway that was not restarted, and at 60 one for 55 s. The cause was not isolated.
- The simulator does not restart gateways; only unit tests and real processes do.

## The acknowledgement path

- The comparison of writes with Vitastor, isolation, the hot disk, the boot storm and the stalls on one machine were measured only with three copies, on earlier builds.
- A write costs [0.36 to 0.48](figures-of-ef09c84.md) times what it did in af1c1a6, not a third; `mixed` costs 0.7 and `database` 0.8, not half; and one hot disk has not
  reached 80,000 writes/s. [The profile](acknowledgement-path.md#the-distance-to-the-floor) is flat.
- Sixteen disks at queue depth 32, in plaintext on tmpfs, are slower than in af1c1a6. Alternating runs of 6 s with incompressible data took 17,600, 18,200 and
  18,800 writes per CPU second against 22,900, 22,800 and 24,000, at 173,000 against 235,000 writes/s. About 3 µs of that is [on the server thread](work-per-tick.md#the-remaining-distance); the rest is unexplained.
- With five nodes on one virtual disk, the p99 at 37,500 writes/s is [7 to 9 ms](work-per-tick.md#what-makes-the-p99), not 5.
- The production benchmark's p50 is 0.4 to 0.9 ms [higher than in af1c1a6](figures-of-ef09c84.md). The p99.9 of `database` writes was [higher too](figures-of-aa17c5d.md),
  and has not been compared since [the gateway's pauses](latency-outliers.md) were shortened.
- `WriteClassifier` ignores flush and FUA. A client that waits for random writes, with pauses or a varying depth, waits for ticks.
- The first read after a second without reads can wait for one period.
- Ticks were measured only on one host. Clocks that differ by over 0.5 ms should cost shared syncs, and nothing else.

## Scheduling and admission

- A quiet disk's p99 is [2.2 times](moving-the-dominant-disk.md) its p99 alone beside 8 MiB writes, and beside a saturating tenant that cannot move.
  Receiving a tenant's payloads is not scheduled. Without a quieter destination for the tenant, the balancer still moves its neighbours, which stalls each for about 50 ms.
- The neighbours of a hot disk that uses no gateway have a p99 of 9 to 23 ms, not 5.
- A large write that is not aligned to 4 KiB is one log entry, which delays its whole stream.
- Reads have no fair queue among disks. A store has one device scheduler for all its directories, and index I/O bypasses it.
