# Open problems

Unfinished work, and failures without a test. Delete a line when it is fixed. Bugs with a test are [known issues](../../README.md#known-issues).

## Seen, but without a test

- `DisksShareOneRateOfRetriesAndResumeTogether` [fails with some other seeds](measurements/repeated-runs-and-changed-tests.md#simulator-tests), so an unrelated change can break it. Most simulator tests have not been run with other seeds.
- Three tests of drains failed in a run of c13bd39 whose file system of 252 GB had 23 GB free just afterwards. Each node reserves 17 GiB of such a device, so `node drain` was refused. The tests should give their nodes a capacity.
- A [review](measurements/review-of-tls-records-and-changed-tests.md#defects) found two defects, which are fixed: `cluster reset-etcd` replaced an etcd that stalled for 2 s, and the TLS records ignored `max_fragment_length`. An etcd that stalls for 15 s is still replaced, which loses nothing.
- `test_gateway_stores_few_requests_of_clients_that_read_no_replies` failed once with the build of 62b1054 on a loaded machine, in a run of 254 s, which suggests its timeout of 240 s. Its output was not kept. It then passed 50 times, and 250 rounds of its load did not stall.
- [Not reproduced](measurements/repeated-fault-runs.md): stalls of 31 to 108 s in fault runs, a divide error in `gc_test`, a node's exit without a message, and 11 checker violations on a sanitizer build.
  The repeated runs were smaller than the originals.
- `bench/fault_run --tls --seed 3662085779` [exceeded its stall limit](measurements/stalls-in-fault-runs.md) in one of two runs after a fix, with 24.4 s on an overloaded machine, behind the gateway that it saturates and restarts.
  Seed 437216989 stalled there for 120 s at a load average of over 100, and for 10.6 s on a quiet machine. The upgrade run of seed 453631869 passed both runs after its fix, once with 12.2 s of 15.
- A test of the rolling upgrade from de1f7e8 [timed out](../gateway/bugs/early-gateway-waits-for-version-3.md#a-timeout-in-the-documented-order) in one of 38 runs. Three fault runs of that upgrade on starved cores stalled for 38 to 120 s.
- One run of a model's load script printed nothing for 8 minutes around its final reads. Its logs were not kept, and the same seed then passed. A similar hang was later traced to that script's own worker pool.
- Two of 14 guests on vhost-user [did not boot within 50 s](measurements/newcomer-and-operator-runs.md#vhost-user) under repeated gateway restarts, on starved cores. One had not booted 20 s after `stop` and `cont` either.
- With three of five nodes full and the others down, `ENOSPC` came at once instead of after a minute, as on 6a6ba3d.
- In the [benchmark](../bench/measurements/cost-of-the-fixes.md), the p99 of a load with 30% reads is two to four times that of 6a6ba3d, and varies widely.
- After an upgrade from af1c1a6, two shared disks needed `--force`. In another run, quiet disks stalled for 28 to 42 s on a saturated link to nodes of af1c1a6. Neither was examined.
- A gateway [ended without a message](measurements/check-of-attachments.md#a-gateway-that-ended-without-a-message) once, just after a pause.
- A node stayed down once after its restart during a replacement of etcd's authority. Its log was not kept.
- After two removals, an added directory and a change of domains, the removal of the only dead node was twice refused for over a minute. It was not traced, and passed twice after the later fixes of that guard.
- During an upgrade from 6a6ba3d whose nodes had lost data three times, the health alternated between `ok` and `degraded` for up to 100 s, since the older controller starts no check. Three removals and repeated losses of two nodes suffice.
- A gateway in its own PID namespace leaks pins at its restarts. 250 connections of one process that returned at once took 81 to 105 s of its CPU time.
- The scheduled run [does not meet its stall limit reliably](measurements/stall-limit.md), and not every stall is explained. On 8f637b3 its disks stalled for up to 33 s. On 4f6be2f, at a load average of about 100, its disks stalled for up to 99 s, against 46 s on b03ec22. That was not examined.
- With stripes, one run with two losses and damage on a third node had not finished its drain or repair after 80 s. With a scrub between its steps it passed.
- Under continuous faults on a loaded machine, `cluster scrub` three times exceeded a script's 150 s. One scrub during a sweep restored 562 copies, presumably garbage.
- With a node paused for 0.5 s about once a second, `test_same_upgrade_on_64_disks_stores_little_more_than_on_one` and the scrub test of `test_cluster_commands.py` fail. Neither failed without such pauses.
- A gateway that is killed before its first keeper has started loses its connections. One that is killed just after a handshake lost that connection in 2 of 30 tries, and in none 0.3 s later. Both are races.
- On 14 nodes at a load average of 200, the health was still `degraded` 120 s after a wiped domain had returned, and `ok` once the load had ended.

## Suspected from reading

- A store that a compaction has left empty has no reserve file for a second after its next small put. If other files fill the device meanwhile, it [cannot compact](measurements/repeated-runs-and-changed-tests.md#changes-after-aad86081).
- On a full cluster, a merge that exceeds 0.5% of the nodes still waits for other space.
- A proxy's FIN or reset looks like its client's, and ends the need for `--force`.
- Any peer can keep reopening all 16,384 connection slots of an NBD or RPC port. Stalled trusted peers can hold an RPC listener's permits for 20 s per connection.
- The health does not report a gateway's pauses.
- The status does not name undecodable stripes.
- An empty store that an interrupted start of an older release gave an identity is refused as the third only after it has registered. A start that is admitted and then fails counts as one of the two until that node has run.
- A device that passes the probe at a start but keeps the store from opening lets each start of its node reset `lost_after`.
- A device that keeps reporting damage after three losses starts a check of references with each report.
- An import of a file on tmpfs misses mapped writes that are all undone before it ends. Elsewhere it can miss a writer whose last page faults fall in one clock tick around its sync.
- A TCP gateway that restarts in a new network namespace leaves the pins of its former readers.
- A lost table of heads that no disk uses keeps the health `degraded` until its stream folds again or ends.
- The import of a block device misses writes by other hosts, beneath the device, and on devices without statistics.
- A revocation's notice is lost if the revoking node fails together with etcd, or cannot reach the server.
- A clock correction that is shorter than the downtime of the last writes' log nodes leaves no evidence. Times stay refused if a period's process and its three witnesses all stop unverified, and for the disks that a frozen node wrote around its freeze.
- [Collection can copy duplicates](../gc/bugs/collection-copies-duplicates.md) into a narrower code beside a full node while their other stripe has a member down.
- An undecodable stripe that is kept makes every cycle check all locators.
- A former host that boots [still evicts its replacement](../node/bugs/former-host-evicts-replacement.md) if either last ran an older release, if the replacement began with its copy at the same address, or if both start at once.
- A takeover waits if other files have taken the log device's last 68 MiB on more than two members.
- A partition that heals in the last 100 ms of an owner's check can fence a healthy owner.
- `disk export` and the nodes each read a limit about once a second. One that is lowered below 35 KiB/s within about 2 s before a purge can be known to the node only, and [the export then fails](../cli/bugs/export-forgets-rate-limit.md).
- An export can time out beside a dozen other readers of a disk with a very low rate limit, or if all four of its nodes restart after its state has expired.
- A node that keeps losing its marks could keep finished mark tasks ahead of unstarted ones.
- `spec/log.pml` has no second process under one id. Lost flows are only in the simulation of NBD, not in that of the cluster or in a fault run.
