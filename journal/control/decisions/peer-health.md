# Peer health and failed devices

Date: 2027-01-08. Commit: 5bef2f5. Status: current.

## Problem

Ten places decided that a peer was slow or dead, and all of them asked only whether it responds. So an owner with 10% loss
kept its disks, and raised the cluster's p99 from 30 to 130 ms. One that ran a tenth of the time kept them too, with the health
`ok`, and so was the health with a frozen file system.

## Design

| level | time | who | decides |
|---|---|---|---|
| `PeerHealth` | 10 ms | each process, from its real appends, puts and gets | hedges, the order of log members, takeover timeouts |
| `SlowNodeDetector` | 1 to 1.5 s | three observers, chosen by the controller | evacuation, balancing, the status |
| `DeviceMonitor` | 3 to 5 s | one synced block per directory and second | the roles of that device, the status |
| `FailureDetector` | 2 s, 5 min | the controller | down and lost, in etcd |

The reports replace the controller's pings, so a healthy cluster sends no further message and writes nothing to etcd. A
request costs one lock. A wrong suspicion costs 24 pings.

| option | |
|---|---|
| every node reports the latency of every peer | 62,000 numbers per round at 250 nodes; and a node that is avoided gets no requests, so it could never be cleared |
| gossip | a second membership protocol; the controller already reaches every node |
| **real requests raise a suspicion, and pings confirm it** | chosen. An observer compares the suspect with the other observers, so it blames nobody if all are slow, or itself |
| a wrapper that times every file operation | not built: an idle device has none, and a probe waits in the same queue |

The controller's election and the etcd client keep their own timeouts: one asks about a role, the other about no node.

## Wrong guesses

- **A suspicion can simply expire.** Then a put found a paused node again every few seconds, for 506 ms each time. The store
  client now probes it until it responds.
- **Pings to the control loop measure the node.** On 16 machines one node was found slow twice, for 17 s each, without any
  fault. It was probably the one that answered the benchmark's status queries; I did not confirm that. An observer now takes
  the first response of two loops.
- **A failed device is found by its store.** An idle store never touches it, so the probe's error starts the exclusion.

## Devices

| fault | before | now | rejected |
|---|---|---|---|
| no descriptors | log and store failed until a restart | `open` waits | a retry in each caller |
| not mounted | refilled onto the parent | the node refuses to start, and the status says why | starting without it: a late mount after a power loss of all nodes would then lose all copies at once |
| stalled | unreported | named after 4 s and avoided; lost after `lost_after` | |
| a transient I/O error | failed until a restart | the node restarts itself after 5 s of good probes | reopening one role: processes are crash-only, and that would be a second start path |
| failed | the whole store was rebuilt | the node restarts without it | |

An empty directory is a replacement if its mount point, which etcd records, is still mounted. When the set of directories
changes, pack ids skip 2²⁰, so an excluded device can return with its packs. The first directory has the index, so its failure
still stops the whole store, and an exclusion rebuilds the index from the packs' footers.
