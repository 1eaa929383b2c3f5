# Fewer periodic requests

Date: 2027-01-10. Commit: b2a8427. Status: current.

**Problem.** etcd took about 55 µs per request of `mixed`, although no request waits for it, and an idle cluster took 0.24 cores.

**What a request costs.** These are five members with TLS and paused nodes, at 13 requests/s on a busy machine. Two runs differed by up to a factor of two.

| | CPU time of all members |
|---|---|
| no request | 0.06 to 0.08 cores |
| a linearizable read, which wakes every member | 2 to 4 ms |
| a serializable read | up to 1.5 ms |
| a commit | 4 to 9 ms |
| a TLS handshake, which every watch that had fired needed | 1 to 5 ms |

So the number of requests matters, and hardly their size. The table counts them with `strace` in five nodes. The load had one `cluster status` per second.

| requests per second | idle, before | idle, after | loaded, before | loaded, after | change |
|---|---|---|---|---|---|
| the session's poll | 9.7 | 4.6 | 10.0 | 2.4 | It follows 0.95 s without any response. |
| the status's probes of members | | | 5.5 | 4.5 | They are serializable, and require a leader. |
| the controller's polls | 3.1 | 2.0 | 3.1 | 2.0 | It watches the leases of operations. |
| new watches | 1.0 | 0 | | | A watch stays open after an event. |
| all, with commits and other reads | 18.8 | 9.1 | 44 | 26 | |

The lists of one loop iteration now share a request, which merges five of the status and the periodic refreshes of all watchers. The load was three times as high afterwards.
The routine check of a node's ports now asks one observer first, and the rollback check no longer wakes ten times a second.

| measured together | before | after |
|---|---|---|
| idle, side by side for 30 s: etcd | 0.133 cores | 0.084 |
| the nodes' control and `http` threads | 0.041 | 0.021 |
| the whole cluster | 0.236 | 0.167 |
| `mixed`: etcd per request, one run each on reserved cores | 58.8 µs | 44.6 |

**Detection.** An outage of etcd was noticed after 2.5 to 3 s, and now after 2 to 2.95 s. The price is that an election of over 2 s, instead of 2.5 s, counts as an outage.
A superseded process learns that from its watch of the incarnations, or else from a poll within 3 s; its commits fail at once, as before.
The status shows a member that is cut off from its peers as up until that member loses its leader, after 1 to 2 s. A routine check of a blocked port ends 50 ms later.

**Failed.** Reusing a successful probe of etcd's quota for 5 s made two nodes report different healths, which `test_etcd_quota.py` caught.

**What remains.** The idle target of 0.08 cores is missed. etcd's own heartbeats take most of its share, and cannot slow down without a longer election timeout.
The streams' heartbeats take 0.053 cores. Stopping them for a stream without disks would help only an empty cluster, and would delay that node's first takeover.

Under load etcd's profile is flat. Its JSON gateway takes about a third under `mixed`, and half while disks attach. Speaking gRPC would save that, but was not tried:
HTTP/2 changes when libcurl abandons a dead connection, on which the hedges rely.
