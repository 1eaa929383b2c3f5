# 2,000 gateways and 100,000 disks on one machine

Date: 2027-01-10. Commit: c055e3a. Status: recorded.

**Method.** `bench/scale`, with nine nodes, five etcd members and 50 disks per gateway on 12 cores. Compilers used the same cores, so no two runs had the same share of them, and each ran once.
[The docs](../../../docs/fleet.md#2000-gateways-on-one-machine) have the figures of the full size, and those of b2a8427 with 200 gateways.

## What grew faster than the job

| found | change | evidence |
|---|---|---|
| A gateway kept a thread for each concurrent save of an origin file, so 2,000 gateways needed more than the host's 32,768 ids. | Two saves run at once. | 18 threads before, 5.4 after |
| Each gateway opened a TLS connection to a random node every 30 s, for the list of servers. It also scanned its origins four times a second. | It asks a node to which it is connected, and scans only while a client may exit. | 1.24 ms/s per idle gateway before, 0.74 after, at 500 gateways |
| Each node counted the catalog for its first status, which failed at 80,000 disks. | The controller's totals serve all nodes. | 0.17 s for 100,000 disks |
| etcd 3.4 visits all remaining keys for each page of a list (by reading), and slow pages were hedged to every member. | Later pages have up to 10,000 keys, and a longer hedge delay. | not measured alone |
| While a failed stream had disks, the controller listed the whole catalog every second. | It reads 10,000 records per second at most. | not measured alone |
| If a restart took over 10 s, the nodes released all disks at once, and each then needed etcd twice. | A stream releases 32 disks per second. | not measured alone |
| After a restart, every disk searched other nodes once its former one was slow. | See below. | |

## The restart

| build | gateways | load average | until every disk had read |
|---|---|---|---|
| b2a8427 | 200 | about 100 | 4.2 s |
| b2a8427, with another script and without a read of every disk | 500 | about 30 | 29 s, and one healthy stream was fenced |
| two disks search, and the others wait for 5 s | 500 | 200 | 66 s |
| the same, with the gateways at nice 19 | 2,000 | up to 2,000 | 26,000 of 100,000 after 3 minutes, with almost no progress in the last |

**The first fix failed.** I assumed that a former server would respond within 5 s. On saturated cores it did not, so all disks searched after all. The last run logged 190,000 failed rounds of searches, and had 23,000 connections
instead of 7,700. Each search costs another node TLS handshakes of about 3 ms and reads of etcd, and its result was discarded at the timeout. Seven streams of running nodes were fenced.

**The second fix** has no timeout after which all search. Two disks per former server hold search slots for up to 20 s. The others keep one attempt at that server, and follow the first disk that finds another.
A waiting disk takes a slot only after its own attempt has failed. `RestartedGatewayTest` covers a slow, a paused, a killed and an unreachable server.

**Cost.** If the former server is dead, most disks resume one takeover later than the first two. If it is silent and no node can serve either of the first two, the others wait 20 s.

**Not done.** The second fix has not run with many gateways. An attempt with 1,000, at a load average of 300, ended earlier: a gateway reset one client's first connection about 20 s into the attachments, without a log line.
That matches the handshake's timeout of 10 s in a starved process, but was not confirmed.
After a lost connection, or when an owner stops responding, all disks of a gateway still ask other nodes at once: killing two nodes with 6,400 disks
stalled a request for 9.7 s at a load average of 200. The failure of two nodes and the restores did not run with 100,000 disks. There, seven nodes would have 14,300 disks each, near their limit of 16,384 connections.
