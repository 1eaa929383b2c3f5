# A restart of many gateways does little work, and keeps what it has done

Date: 2027-01-10. Commit: 6f02b16b. Status: current.

**Problem.** Of 100,000 disks, [a quarter resumed](../../bench/measurements/many-gateways.md) within 3 minutes. With 200 gateways on four cores the same happened in small: one restart took 27 s, and the next 141 s.
A gateway opened 30 to 150 TCP connections, where it needs two.

| cause | change |
|---|---|
| Before it listened, a gateway asked three nodes for the revoked ones, and hedged to all others after 25 ms each. It repeated that every 45 s. | A file records the last check, so a restart continues the schedule. Only a check that something awaits hedges early, and only twice. |
| The list of servers came from a random node, and from the next after 0.5 s. | After a restart it waits for the disks, and uses their connection. Its timeout grows like that of other attempts. |
| Two disks searched other nodes if a TLS handshake with the former one took over 1 s. | A greeting shows that the node runs, so they then wait for 5 s without progress. |
| An attempt ended after 5 s, even while its node opened the gateway's other disks. | Each opened disk restarts that timeout. |
| A starved gateway counted its own delay as the silence of its nodes. It then had them checked, replaced connections, and made a successor fence a healthy owner. | Pings, stalls and attempts count only the time up to each scheduled wake-up. |
| A node closed a handshake 10 s after its start, even just after TLS. | The timeout starts again there. |
| A node's disks were spread over its threads by id, so a gateway needed a connection to each. A wrong thread read two records to name the right one. | The disks of a gateway share a thread. The threads' reports name the owner without etcd. |
| Disks were released 10 s into the restart, and then needed etcd twice. | A disk whose gateway has lost its session keeps its owner for 2 minutes. |
| OpenSSL added the CA's certificate to each handshake, and the peer decoded it. | `SSL_MODE_NO_AUTO_CHAIN`. |
| A takeover read its stream's record once per disk, and a restore its operation's. | Equal keys of a batch are read once. |

No change was measured alone. `RestartedGatewayTest`, `StarvedGatewayTest`, `GatewayRestartTest` and `ThreadAssignmentTest` cover the decisions, and only `StarvedGatewayTest` was also run without its change.

**The first step was not enough.** It lacked the discount for pings and stalls, and one of its two restarts took 125 s. The logs showed gateways that woke a second late, and two healthy streams that were fenced.

**A test that proved nothing.** The first test of a starved gateway ran it for 10 ms of each second. It passed with its seed, but with other seeds it counted one to four checks both with and without the change.

## Runs

`bench/scale --gateways 200`, with 10,000 disks, on four cores of a machine whose compilers and tests used those cores too. The gateways run at nice 19, so their share varied tenfold, and **the rows are not comparable**.
The rate is in requests per second. At 1,000 the load alone takes half of those cores.

| build | rate | load average | restart in s | CPU s of nodes, etcd, gateways | connects | failure of two nodes: longest stall in s |
|---|---|---|---|---|---|---|
| 03c1da84, before | 1,000 | 110 to 330 | 27; 141 | 32, 13, 21; 110, 63, 49 | 5,900; 31,200 | 160 |
| first step | 1,000 | 120 to 270 | 125; 19 | 169, 95, 57; 29, 10, 22 | 23,300; 3,200 | 14 |
| with the discount | 100 | 160 | 6.1; 5.6; 6.9 | 6, 1, 13; 5, 1, 12; 8, 2, 15 | 550; 560; 920 | 4.9 |
| the same | 100 | 380 | **232** | 137, 98, 47 | 21,200 | ended after 3 minutes |

In the last row all gateways together got 0.2 cores, and woke up to 4 s late. Nodes closed their handshakes at the timeout, which led to its restart after TLS, and six streams were fenced because the nodes' own loops stalled.
So a restart still degrades if the nodes themselves are starved. Restoring 2,000 disks as new ones and in place took 16 and 16 s in the first row, and 8.5 and 13 s in the second.
In the first, 10,000 new disks took 55 s, and 10,000 in place failed at the timeout of 80 s. Two further runs, at load averages over 300, were ended before their disks had attached.

## Not done

- The run with 2,000 gateways was not repeated, and the builds did not alternate, since the machine was never idle.
- A gateway's start takes about 60 ms of CPU time, of which a fifth is the dynamic linker with 75 libraries, and a quarter OpenSSL. Loading libcurl on demand would remove 28 libraries.
- A takeover still reads a grant and a record, and commits a record, for each disk: about 3 ms over the five members of etcd, and as much in the nodes.

**Cost.** A node that fails between its greeting and the first opened disk is left after 5 s instead of 1. A restarted gateway learns of a newly revoked node within a minute, as a running one does, instead of at its start.
