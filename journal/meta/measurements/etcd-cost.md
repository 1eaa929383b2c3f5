# What etcd cost per write

Date: 2027-01-08. Commit: bdef327. Status: recorded.

**Problem.** No write waits for etcd, yet it took 13 to 35 µs of CPU per write in the production benchmark.

**Method.** Five nodes and five members with TLS on one busy 32-core VM; CPU per thread from `/proc` over 20 s, and a temporary log of
every request. These are single runs. The host's load moves them by a third, so only runs of one table were made side by side.

## A handshake per request

I expected periodic commits. But an *idle* cluster already used 255 to 350 ms of etcd CPU per second, and the nodes' `http` threads,
which nobody had counted, 180 to 205 more, mostly in libcrypto. A node with 16 server threads has 23 loops, each with up to three watchers,
each on a connection of its own. libcurl's cache was limited to 64 connections, and counts those in use. Above the limit it closes
every connection that becomes idle, so each request began with a TLS handshake. `cluster up` has too few threads to show this.

| at 20,000 writes/s, µs per write | etcd | `http` threads | requests/s, commits/s |
|---|---|---|---|
| before | 27.7 | 19.1 | 46, 15 |
| one watch per prefix and process (`WatchHub`), a larger cache, no probe of a member that has just answered, store marks every 10 s | 9.2 | 0.9 | 24, 6 |

Those changes were measured together. Idle, where marks play no part, etcd fell to 98 ms/s and the `http` threads to 9.
HTTP/2 would have put all watches on one connection, but would have left 23 refreshes per change and node, and was not tried.

Idle server threads also polled the store's free space, which opened a TLS connection from each of them to every node. They now poll only once they have a stream.

## What remains

| requests per second at 20,000 writes/s | |
|---|---|
| the load generator's `cluster status`, once a second | 12 |
| folds: the epoch, and the commit | 3.5 |
| log nodes' high-water marks, which bound an undetected rollback | 2.5 |
| the controller's key and its list of streams | 2 |
| refreshes of watchers, store marks, uptime | 4 |

The status listed every disk record; it now does so only after a change. That gain was not measured by itself.

| etcd's CPU in ms per second | without nodes | with 21 requests/s |
|---|---|---|
| defaults | 81 | 135 |
| `GOMAXPROCS=4` | | 134 |
| `GOMAXPROCS=1` | 61 | 104 |
| **timer slack of 5 ms** | 56 | 102 |
| both | 36 | 75 |
| timer slack, and heartbeats every 400 ms instead of 200 | 46 | |

The first column, apart from its first row, also had `GOGC=400`. So half of the rest is Go's runtime waking up. The systemd unit sets the timer slack.
One processor would become a bottleneck when the cluster grows, and slower heartbeats need a longer election timeout, so neither is used.
