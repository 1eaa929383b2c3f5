# Retries amplified an overload

Date: 2027-01-10. Commit: 7880456. Status: fixed.

**Found by** a model that restarted 1,000 gateways on saturated cores. Three quarters of 20,000 disks did not resume, even without load.

**Reproduction.** 13 nodes, 5 etcd members and 200 gateways of 20 disks share four cores, at 800 requests/s, and all gateways are restarted at once. Other work took up to half of those cores, so the runs are not equal. Each step ran once.

| step, each on top of the one above | cores that the cluster got | gateways' share | result |
|---|---|---|---|
| A handshake may finish; jitter; one rate of retries per gateway; growing timeouts; the former server is asked first | 4.0 | 1.8 | 3,212 requests pending after 64 s |
| Polls and pings slow down with the wait and with the measured response time | 2.1 | 0.7 | 2,430 pending after 66 s |
| A search starts over after three slow nodes; idle connections last 40 s; an outage must exceed the response time | 3.9 | 1.6 | all disks resumed 16 s after the last gateway's start |

**The first guess was wrong.** The first step has everything that the report had named, and its simulator tests passed, but the real run still failed. The profile showed two other causes, and the simulator has no CPU time in which to show them.

1. **Polls.** Each attempt, each ping and each stalled disk had a timer of 25 ms at a phase of its own, and each one requested a ping. The gateways took more CPU time than all nodes.
   A poll's interval is now an eighth of the time already waited, or the response time if that is longer, up to 400 ms. Intervals are powers of two on one grid, so the polls share their wake-ups.
2. **Unknown servers looked best.** Under overload every server that has been pinged counts as unresponsive, so the search preferred those that it had never asked. Each gateway had 17 connections, which closed after 10 idle seconds and were opened again in the next round.
   A server without a recent response now gets the response time of the others.

**Design.** One measurement, the time that recent handshakes and pings took, scales every timeout by which a gateway concludes that a server or a connection has failed. It [rose at once](pause-inflates-response-time.md), and halves with each faster response.
A failure of a node that responded quickly is therefore detected as early as before.

| rejected | why |
|---|---|
| A fixed number of retry slots per gateway | Disks that no node can serve would hold them. A delay that grows with the number of waiting disks, and that each success ends for two of them, has no slot to hold. |
| At most three pending handshakes per gateway | Three paused nodes would block all others for 20 s. |
| After a lost connection, ask the former server first | [Rejected before](resumption-searched-without-etcd.md). It is asked beside the search after 1 s. |

**Tests.** `OverloadTest` has handshakes of 4.5 s, resumptions that outlast the first timeout, and 100 disks that every node refuses.

**Cost.** If a gateway restarts while the former server is paused, its disks wait 1 s before they ask another, and 5 s if that server responds to pings but opens nothing. After a node's slow responses, its next failure is noticed later, for a few pings.
The nodes still fence each other's streams when their own loops are starved; that is their decision. The run with 1,000 gateways was not repeated.
