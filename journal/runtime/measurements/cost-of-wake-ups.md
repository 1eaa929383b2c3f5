# What is left of the CPU time that all paths share

Date: 2027-01-10. Commit: 97c41b4f. Status: recorded.

**Problem.** The target for `mixed` is 1.7 times the requests per CPU second of c9a4ca6. [Its profile](../../bench/measurements/profile-of-mixed.md) puts three quarters of the time into work per message.
**The changes below save about 1% together, so the target is missed.** Whole runs differ by 8% on this VM, so each is given by its share of the samples.

| change | before | after |
|---|---|---|
| [two lanes of SHA-256](../decisions/multi-buffer-hashing.md#two-lanes-for-small-batches) | 3.3 to 3.7% | 3.0 to 3.2% |
| the gateway scans only the routes with pending requests | 0.21% | 0.03% |
| no coroutine for the check of a TLS peer; a registered ring | 0.3%; 0.1% | not timed; their cache misses may have moved |
| an idle stream sets no timer for a retry that it does not need; cores of an idle cluster | 0.140, 0.138, 0.127 | 0.134, 0.125, 0.132 |

I had expected 1.5% from the hashes. Single blocks and the pages of maps still take one lane.

## What stands in the way

- **Waking another thread** is 8 to 11% of `mixed`, 9% of `database` and 14% of `cold-reads`, in the sender's interrupt alone. In a VM each costs an exit of about 8 µs. The sleeper then has [cold caches](../decisions/profile-guided-optimization.md).
- **A request has 5.4 to 5.9 sends.** Per second, a05eeecb made 4,100 remote appends, 1,900 heartbeats for reads and 1,600 store reads, each with a response. The gateways' connections have most of the rest.
- **AES-GCM** already uses VAES. It runs at 11.5 GB/s in the cache, and at about 4 GB/s in `mixed`, with three quarters of its samples in the main loop, which waits for memory.
- **etcd and its clients** are 7% of `mixed` and 13% of `upgrade`. Its members take 0.08 of an idle cluster's 0.13 to 0.14 cores, so the idle target of 0.08 cannot be met on the nodes.
  Under load it gets 26 requests per second, at about 3.5 ms each. About ten are for the load generator's status, and 2.5 are the log nodes' high-water marks.

## Estimated from the profile, and not built

| option | gain in `mixed` | why not |
|---|---|---|
| multishot receives | under 1% | Arming the polls is only 0.6%, and every reader would need provided buffers. |
| writes that do not wake the node before its tick, with reads marked as TCP urgent data | 3 to 5% | A proxy drops the urgent byte from the stream. |
| the same with a second connection that only wakes | 1% | It adds a packet to every read. |
| one wake-up for the three acknowledgements of a batch | 1 to 2% | A count of completions would delay reads, and a third of all events already share a wake-up. |
| ciphertext by `vmsplice` | none | Encrypting into a cold ring costs what clearing the socket's pages does. |
| gRPC instead of etcd's JSON gateway | 1% | It replaces the whole client. |
| Unix sockets between processes of one host | 8% | Real nodes are on separate hosts. |
| no heartbeats of a stream without disks | none; 0.04 idle cores | Real servers have disks. |

## The gateway's release of memory

In one profile of `mixed`, freeing the replay buffers that the fill had left took about 2% of all samples, and the gateways fault in 4,000 pages per second, for another 1%. Above 128 MiB a gateway empties its first buffers while the later ones still have megabytes.
Trimming all to 1 MiB first was built. One run had 4,440 faults per second against 4,080 and 4,380 without it, so it was left out.
