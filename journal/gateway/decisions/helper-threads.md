# Several threads in a gateway

Date: 2027-01-10. Commit: a073192. Status: current.

**Problem.** One thread limited a hypervisor's reads. The target is 2,000 MiB/s, at no cost to a gateway that needs far less.

| option | verdict |
|---|---|
| Shard the sessions over threads | Floors, the records of origins, their confirmations and the keeper would all cross threads, and each thread would send its own batches to each node. Not built. |
| Send to the guests from other threads | The kernel stores the count of a send in the replay buffer's valid state, which the owning thread replaces meanwhile. Not built. |
| Lend a busy node connection's socket to a helper thread | Chosen. The helper does TCP and TLS, and receives up to four buffers ahead. Everything else, a client's floor included, stays on one thread. |

A connection moves if it carries 64 MiB/s while the loop is 70% busy, and returns below 32 MiB/s. The first move starts the first helper.

**Measurement.** Four disks read 1 MiB at a time from unwritten ranges, so that the nodes cost little. Nodes, gateway and load generator shared four cores of a loaded VM, which limited every run.

| | MiB/s | µs per MiB in all | ... on the first thread | limit of the first thread, computed |
|---|---|---|---|---|
| `--threads 1`, one run | 1,468 | 495 | 495 | 2,000 MiB/s |
| default, two runs | 1,549; 1,943 | 662; 625 | 328 in the second | 3,000 MiB/s |

Helpers cost 26 to 34% more CPU time per byte, for wake-ups and for data that crosses between caches, which is why they start only at saturation.
The first thread's rest is the copy into the replay buffer and the send to the guest. A rate above 2,000 MiB/s was not reached here. Small requests gain little from helpers, and were not measured.
