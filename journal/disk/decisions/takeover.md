# Cheap changes of owner

Date: 2027-01-08. Commit: a7dfe3b. Status: current.

## Problem

A failed owner stalled its disks for 0.6 s on one machine, and for 1.4 s on 16. A move waited for up to six folds, so it was
slowest off an overloaded node. After a crash of all nodes, one that stayed down blocked even idle disks for 301 s.

## The lease

One run each of `bench/failover` at 8,000 requests/s, on a machine with a load average of 45. CPU is that of one idle node, in
three samples; the released binary used 0.7 to 0.9%.

| lease | stall: killed owner | two paused owners | idle CPU | a pause that can fence an idle owner |
|---|---|---|---|---|
| 500 ms | | | 0.5 to 0.8% | 350 ms |
| **200 ms** | 246 ms | 290 ms | 1.2 to 1.3% | 140 ms |
| 100 ms | 115 ms | 229 ms | 1.3 to 1.8% | 70 ms |
| 50 ms | 80 ms | 176 ms | 2.0 to 3.1% | 35 ms |

The last column is computed: the lease less the heartbeat interval, after which reads wait. CPU does not limit the lease; pauses do.
On rented machines, writes took over 100 ms in a fifth of all half seconds without any fault. A paused owner also gains little
below 200 ms, since the gateway asks a successor only after 100 ms. A writer doubles its lease, through etcd, until it is ten
times its log's latency. Otherwise a round trip of 200 ms would leave it without one.

## Who decides

A probe of the owner alone cannot tell a dead one from an overloaded one, so a quota in etcd limited the damage. The members of its
segment receive its batches anyway, and are now asked when they last heard it. Two that have, or that are late themselves, make the
timeout 16 times as long. So do two recent takeovers, which spread with the controller's verdict.

| five nodes, 1,000 disks, 20,000 writes/s; for 6 s | streams fenced | p99 is normal after |
|---|---|---|
| every node is stopped for 100 to 400 ms about once a second | 2 | 1 s |
| all nodes share one core with 40 busy processes | 0 | 1 s |

Before that, one run at a load average of 80 fenced four streams in 2 s and did not recover in 25 s. Reading the entries of a
fenced stream then spun until a log node responded. I did not reproduce it after that was fixed.

## A move without a fold

| option | |
|---|---|
| fence the own stream | the takeover path as it is, but it interrupts every disk of the thread |
| send the entries to the next owner | up to 512 MiB more from the node that is overloaded |
| **leave them on the log nodes** | chosen: one commit for up to 127 disks, and the former owner no longer folds them |

The record's epoch rises, which voids the head that a running fold may still publish. The stream's recorded fold point stays behind
until no record names those batches; recovery already skips entries that a head has. Large writes that bypassed the log are
marked by their stream for its own disks only, so such a disk is still folded first.

One of 174 simulator seeds found a bug: a request to fold a disk succeeded although the fold had skipped it, so a
listing of its log lacked two acknowledged writes. A clone would have lacked them too.

## Idle streams

After all members have restarted, two may have been rolled back unnoticed, so recovery needs all five. In general a batch on k members
is found by r replies if k + r ≥ 8.

| option | the first write | reads |
|---|---|---|
| close the segment | waits for etcd | wait for etcd too, since the lease needs a segment |
| **mark the end in etcd; the next batch needs all five members, or the mark cleared** | waits for the faster of the two | unchanged |

Recovery of a marked stream needs three replies. `spec/log.pml` checks it. An idle disk on a busy stream still waits.

## On 16 machines

16 nodes and 8 hypervisors with 4 cores each, TLS, 2,560 disks, 48,000 writes/s, a round trip of 2 ms. The released binary's figures
are from an earlier sitting, so they are not a paired comparison. Without a fault, the p99 of a half second was mostly 25 to 120 ms, and
at times 600. Each run had one history of eight checked, which passed.

| | released | run 1 | run 2 | run 3 | target |
|---|---|---|---|---|---|
| one node sends with 10% loss and 20 ms: found slow after | never | 1.6 s | 1.6 s | 1.7 s | |
| ... p99 is within the noise after | never | 3 s | 4 s | 2 s | 3 s |
| ... highest latency | 1.05 s | 0.96 s | 1.12 s | 0.34 s | |
| two nodes cut off (run 3: destroyed): highest latency | 1.4 s | 1.95 s | 0.48 and 0.96 s | 0.71 s | 0.6 s |
| power loss everywhere, restarted after 4 s: stall | 15.8 s | 12.2 s | 8.2 s | 8.6 s | 8 s |

I had expected the lease to be the stall. In run 1 an owner was found dead after 0.2 to 0.4 s, and the rest came afterwards. These changed
together before run 2, so their separate gains are unknown:

| observed | change |
|---|---|
| A successor passed 256 disks and gave the rest to a thread without a stream or connections, which checked the owner three times. | A takeover uses the threads that are in use. |
| The controller assigned the same disks to other nodes, and each recovered the stream. | It leaves them to their gateways for 5 s. |
| The history was loaded after the recovery, and then the entries. | The history loads during the check, and the entries beside it. |
| An owner was fenced for a stall of 414 ms while it caught up. | One that responds gets 1.6 s. |
| In the simulator, a gateway waited for a dead owner and then for its dead successor: 600 ms. | It pings both at once: 350 ms. |

What limits them now:

- **Two nodes.** Detection takes one lease, recovery 40 to 70 ms, and resuming 130 to 250 disks 100 to 400 ms. The 0.96 s was an owner whose
  lease was still 400 ms, 19 s after the power loss; it now shrinks at 13 instead of 10 ms of latency.
- **Power loss.** Nodes serve 1.5 s after their start, and most disks within another second. The last are on the successor that got most
  disks, 428 in run 3, where their loads probably queue behind the resent writes. A gateway goes to a successor even if the former
  owner is back, so the disks end up uneven.
- **A slow node** commits its handovers over its own slow link, which took 0.7 s. Fencing it would be no faster than a lease, and
  would disconnect its other clients. In run 2 another node was found slow for 6 s during a collection, and its evacuation cost 0.6 s.

A second set of 2,560 disks overloaded the cluster for 30 s. Its unsent requests were dropped at the end; the first set's were not.

| offered | acknowledged | streams fenced | longest stall | the first set's queues were gone after |
|---|---|---|---|---|
| 288,000/s (run 1) | 202,000/s | 0 | 1.8 s | 3 s |
| 448,000/s | 281,000/s | 0 | 2.0 s | 7 s |
| 748,000/s | 274,000/s | 0 | 1.6 s | 7 s |
