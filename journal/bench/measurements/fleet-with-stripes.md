# 249 machines again, with ticks, peer health and stripes

Date: 2027-01-09. Commit: 7cc91c7. Status: recorded.

None of the new design had run on more than 16 nodes. It reaches the rate of [af1c1a6](figures-of-af1c1a6/fleet.md) with a quarter fewer bytes,
but **its tail was worse**: a p99 of 13.6 s against 3.2, and a stall of 10 s against 6.8. The hosts withheld 0.39 cores per machine against 0.15 then,
and the old binary did not run on these machines, so a regression is neither shown nor excluded. [The next run](fleet-packets.md) has the fixes, and [the results](../../../docs/fleet.md) the setup.

## Runs

All have TLS, CUBIC, 4-core machines and stripes, and gateways with an administrator's credential. `fleet` has gateways on the nodes, `remote` is the same load from other
machines, and `uniform` is the closed loop of the scaling table. They cost 390 core-hours, of which over 150 were idle time between runs.

| | nodes | what | writes/s | p50, p99 in ms | outcome |
|---|---|---|---|---|---|
| 1, 2 | 10 | `remote` | none | | `--barrier` still required `--start-time`, and my first fix changed only the message. I had not tried it locally. |
| 3 | 10 | `remote` | 29,800 | 9.7, 40 | 149 µs per write in nodes; plain TCP had 3.7 and 16 ms |
| | | with three copies | 29,900 | 10.6, 57 | 172 µs; 4.3 device bytes per client byte against 3.3 |
| 4 | 40 | `fleet` | 243,700 | 13, 80 | plain TCP had 3.0 and 77 ms; bursts of stand-ins |
| | | `uniform` | 373,000 | 48, 154 | the backlog grew from 2.6 to 3.8 GiB; plain TCP sent 218 MB/s per node |
| 5 | 10 | `uniform`; with three copies | 71,500; 70,500 | 51, 328; 48, 459 | a level backlog with stripes; one machine lost 2.3 cores. I did not read the `fleet` step that followed. |
| 6 | 40 | `fleet`, six times | 244,000 | see below | the last was cut short by the next run |
| 7 | 41 | `remote`; collection, repair, join, drain | 123,000 | 10.6, 35 | the check passed |
| 8 | 40 | boot storm at 150,000 reads/s | | 3.3, 26 | **2.3 times** the mean on one store node; one node was fenced during a pause of 3 s |
| 9 | 40 | `fleet`, two destroyed, one of them the controller | 244,300 | 11, 207 | a stall of 1.2 s; the check passed |
| 10 | 249 | `fleet`, two destroyed | 1,521,000 | 30, **13,600** | the check passed; 0.6% of the requests were unsent at the end |
| 11 | 150 | `uniform` | 1,043,000 | 53, 348 | the backlog grew from 25 to 71 GiB; a stall of 14 s, and 31 reconnections |
| 12 | 40 | `uniform`; boot storm | 328,500 | 51, 227 | from 6.8 to 17 GiB; 1.43 times the mean |
| 13 | 10 | `uniform`; with three copies | 94,000; 80,000 | 42, 215; 53, 229 | from 1.5 to 4.2 GiB; from 0.6 to 0.8 |
| 14 | 16 | `remote`, 8 client machines | 47,900 | 12.8, **16,100** | 160 µs. One client machine lost 1.9 cores; the other shards' p99 was 16 to 42 ms, and plain TCP's 32. |

Runs 9 to 14 have the coded log, and runs 10 to 14 share one set of machines. In runs 8 and 9, processes left from earlier clusters kept failing TLS handshakes.

Plain TCP sent a message every 2.8 ms to each of two peers, timed like an append, and 128 KiB messages to random peers. It cannot avoid a slow peer, as a hedge does.
That inflates its tail, and explains its 60 MB/s among ten machines.

## Changes

| observed | change | gain |
|---|---|---|
| Fixed start times had cost [six runs](fleet.md). | `varve bench --barrier` | No shard was late. |
| By reading: a slow put halved the fold's slices, each of which sends two messages to every node. That is up to 9,500 requests a second and node. | A fold is put at once. | Not measured here by itself. |
| When a collection made all streams fold together in run 4, puts were late after 250 ms, and commits rose from 1 to 11 per node and second. I attribute that to stand-ins. | A put that no client write awaits is late after 15 ms per node, up to 1.5 s. | Not measured by itself. Run 10 still had bursts of 9. |
| In run 9, hot disks were 2.7 s late after the balancer had moved them to an evacuated machine, which was idle and so passed its pings. | A node that was slow or congested in the last 5 minutes is the last destination. | Not measured by itself. |
| Log batches queue behind a fold's fragments. | A window of 1 MiB for them. **Reverted.** | Alternating in run 6, the p99 was 39, 27 and 78 ms with it, and 46 and 60 without. |

I adopted that window after the first four of those runs, and had not tried it at saturation. Runs 7 to 14 have it. A fold then took 3.4 s
in run 13 against 1.5 s in run 5, and fell behind, so **the scaling table should be measured again**. The coded log and the machines also differ between
those two. The commit "Send a fold's fragments one mebibyte at a time" has the code.

## What run 10 showed

- **Real failures waited 3.2 and 6.4 s** to be fenced, against 0.2 s in run 9. No takeover preceded them by under 10 s, so the cause was probably the
  verdict of an overload, which multiplies leases of 400 and 800 ms by eight. The controller had marked the second node down 3.3 s earlier.
- **Four healthy nodes were fenced in the first second** of the load, while each node opened about 100 connections.
- **Packets doubled for 8 s** during a collection cycle, at no more bytes, and the p50 tripled. Folds nearly stopped, and the queues lasted for the rest of
  the run. That cycle did not end before the machines were destroyed. The run of af1c1a6 had a cycle before its load; this one did not.
- **A gateway on a starved machine** cannot be helped by moving its disks, which adds their traffic to its tunnel. Without the 20 machines that lost a core or more,
  the p99 was 4.3 s and the highest latency 15 s instead of 65.

## Ticks between machines

In run 3 a stream sent 323 batches a second, and a write was durable after 6.4 ms. The server thread took 112 µs per write at 3,000 writes/s and 68 at 6,100, so
a tick costs about 0.8 ms there, against 0.34 on one machine. The hosts' clocks differed by up to 15 ms; I did not measure the phase of the ticks.
Hedges left the log nodes with 0.4 to 2 times the mean of bytes.
