# A revocation is recorded, delivered and confirmed

Date: 2027-01-10. Commit: 5ebbf8d. Status: current.

## The problem

A model attached 2,000 gateways, and revoked one grant. `client revoke` returned after 1.2 s, and writes were acknowledged for up to 4.7 s. One grant per second tripled etcd's processor time.

The command slept for a second, and inferred that every server had noticed. Each server thread listed the grants of every attached client after any change of a grant, and every 10 s.
Four mechanisms had accreted: a watch, a [poll](../bugs/revocation-misses-dead-watch.md), [notices and reads from peers](../bugs/revocation-without-etcd.md), and a cache that held a grant for a minute. None told the command anything.

## Options

| option | verdict |
|---|---|
| A lease on each grant, which the command outwaits | Safety would depend on a clock, and every VM would stop in an outage of etcd. |
| Tell only the disk's owner | Any server can serve a past state or relay, and the next owner would have to learn of it too. |
| Each server polls a log of revocations, and reports its position in etcd | A server without etcd can neither learn nor confirm, and an idle cluster pays for the polls. |
| Only a request from the command to each server | It is lost if the command's node fails after the commit. |
| A record in the removing transaction, which is delivered until every server has confirmed it | Chosen. |

## The design

1. The transaction that removes grants writes a `GrantRevocation` with their revisions.
2. The command sends it to every server of a membership that is at least as new as that transaction. A later server reads the grant from etcd, and finds none.
3. A server drops the grants from its `GrantCache`, and responds once every `GrantUse` of them is destroyed. A connection holds its `GrantUse` for longer than its session.
4. The command succeeds if all have responded, and otherwise names the others after 10 s. The controller sends the remaining records, and removes those that all have confirmed.

A node also watches the records, for the case that it reaches etcd but no sender. Only the time of a failed revocation depends on that watch.

Since every removal reaches every server, a cached grant is valid until it is revoked. So the cache needs no timer, and a gateway's resumption needs no etcd on a node that has seen the grant. A new connection still reads etcd.
A read that is in flight keeps its entry, so that a revocation which overtakes it still applies.

If etcd does not answer the commit for 2 s, the record is sent anyway, since etcd may have applied it. That confirms nothing, and at worst closes connections that can be opened again.

A record that a command awaits stays for 10 minutes after its delivery. Otherwise a script that repeats a failed command until it succeeds would race the controller, and get "no grant" for ever.

## Measured

One run each, with 200 gateways, 1,000 disks and five nodes on four cores of a busy machine. At this size the earlier release acknowledges no late write either; the run with 2,000 gateways was not repeated.

| | de1f7e8 | now |
|---|---|---|
| `client revoke`, three times | 1.09 to 1.18 s | 0.16 to 0.19 s |
| etcd requests per second without gateways | 19 | 15 |
| with idle gateways | 61 | 19 |
| and one grant per second | 245 | 26 |
| etcd's cores with one grant per second | 0.70 | 0.20 |

In a cluster of two new and three old nodes, eight revocations each closed the connections on both kinds of node.

## Costs

- A revocation is one request per server, whatever the number of clients. A grant costs the servers nothing, and neither does an idle cluster, apart from one watch per node.
- While a server is down and not removed, every `client revoke` fails after 10 s, although it removes the grant. A refused connection does not prove that a process has ended. This is the price of the promise.
- A node's cache has at most one entry per existing grant.
- Nodes of the previous release write no record. Until cluster version 3, `node/compat` compares the cache with etcd after each of their removals.

**Tests.** `GrantRevocationTest` in `tests/control`, and `tests/cluster/test_grants.py`.
