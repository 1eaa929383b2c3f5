# A gateway that is upgraded early waits for version 3

Date: 2027-01-10. Commit: 706aca0a. Status: fixed.

**Found by** two runs of `bench/fault_run --upgrade-from` that ended with "no progress for 120 s". One gateway's log had "a client cannot join its attachment until every node has been upgraded"
and "option=1448476681 is not supported", which is the reply of a node of de1f7e8 to the join option. Those messages are this bug. They are a consequence of the runs' stall, and not its cause.

**How it shows.** A gateway of this release restarts while the cluster is at version 2, and a process has closed or lost one of its disks without reopening it. Writes to its other disks then wait
until version 3. Nothing is lost. The documented order excludes this, unless a gateway restarts unplanned on a host that already has the new package, such as a node's.

**Cause.** After a restart, a process's first write waits for a [refresh](../../disk/decisions/floors-and-cuts.md). `OriginTable::read_former_floor` reads a disk without a kept connection by a join,
and the router repeats that until version 3. The wait is needless, since no write before version 3 is ordered. A returning client's own join waits too, but that is by design.

**Fix.** The refresh resumes a recorded session, which works at both versions, and closes that connection without a detachment. It can race with that session's detachment: the later resumption closes the earlier connection,
whose user then repeats its request. A resumption that follows the detachment writes nothing, so it does not undo it.

**Rejected.** The refresh could skip a disk whose owner refuses joins. That needs an error that the router can distinguish from an outage, and an argument for a former owner that had already seen version 3.

**Tests.** `RefreshOfAFormerDiskDoesNotNeedClusterVersion3`, `test_early_gateway_serves_writes_after_another_disk_was_closed` and `test_early_gateway_delays_a_reconnection_until_version_3`. The last two need `VARVE_PREVIOUS_BINARY`.

## The runs

All upgraded from de1f7e8 with `--rate 800 --seed 1868060747`, on 4 cores of a busy 32-core machine. The default rate is 3,000. The first had `--seconds 180`, and the others 150.
The last three kept their data in tmpfs. The stall is the longest without an outage, and its limit is 15 s.

| binary | layout | load average | version 3 after | skewed writes | result |
|---|---|---|---|---|---|
| ba01e0e1 | default | not recorded | 115 s | 65,485 | the data checks pass; **fails** with a stall of 18.6 s |
| ba01e0e1 | default | 150 to 200 | 238 s | 6,397 | **fails**: 78 disks time out, so no data check runs |
| d741d820, at the same time | default | 150 to 200 | 233 s | 6,226 | **fails**: 11 disks time out, so no data check runs |
| 706aca0a | copies | 99 to 169 | 172 s | 39,063 | the data checks pass; **fails** with a stall of 38.4 s |
| 706aca0a | stripes | 106 to 169 | 68 s | 83,476 | passes, 5.1 s |
| 706aca0a | copies | 46 to 106 | 55 s | 84,337 | passes, 4.6 s |

The upgrade completed in every run. The last repeats the fourth to record the gateway's CPU time, and does not replace it.
`test_running_clients_keep_their_fences`, which follows the documented order, passed 37 times on 706aca0a, and [failed once](#a-timeout-in-the-documented-order).

**The first guess was wrong:** that the load's client had reconnected, and waited for its join. `varve bench` declares that it never returns, so it does not join. The gateway joined for a disk
that the client had already closed after its timeout. The gateway logs of the third to sixth runs have neither message. In the second, the bug then blocked the other disks for over 30 s, until version 3.

## The stalls themselves

Their cause is inferred, and not proven. The run ends one gateway every 3 s on average. Each new process must resume all of a client's disks and complete a refresh before it sends one of its writes, and it
[repeats each request from its start](gateway-restarts-starve-request.md). On starved cores that seems to take longer than a process lives.

- In the two runs with timeouts, the six nodes got 0.6 cores together. From the third node's upgrade on, most gateway processes logged fewer than 100 resumptions, or none.
- In the fourth run, the workload behind the gateway that never restarts stalled for 2.3 s, and those behind the other for 27.2 and 38.4 s.
- Even in the two passing runs, the gateway's busiest thread ran for 17 s, and waited for a core for 49 and 41 s. The fourth run has no such figure.
- A run [stalled for 120 s](../../testing/open-problems.md#seen-but-without-a-test) behind that gateway at a load average of over 100 before refreshes existed.

The fourth run's longest stall was of a client with only two disks, which most gateway processes did resume. It was not traced. No run without refreshes was compared, so their share is unknown.

## A timeout in the documented order

The second run of `test_running_clients_keep_their_fences` failed after about 250 s, which matches the tests' timeout of 240 s. It ran beside the two tests above. Only the end of its output was kept,
so the step is unknown. The Unix socket's gateway was still that of de1f7e8, and had not resumed a disk that node 5 owned. So the test was probably in its loop over the nodes, before the fifth:
in `cluster up`, the wait for health, or a write of a client or of QEMU. 36 further runs, three to five at a time, passed. This is not explained, and may be a hang of the product or of the test.
