# Blocked ports and dropped large packets

Date: 2027-01-10. Commit: 6969d76. Status: current.

## Problem

Two decisions rested on one small message to one port.

- A successor that got a response to its probe called the owner alive. If the owner's link dropped packets above 1,500 bytes, probes and heartbeats passed, and its disks hung for as long as the fault lasted.
- The controller called a node up if its control port responded. With the store's port blocked, the node's partitions kept two usable copies indefinitely, and nothing was repaired.

## Design

`meta::check_services` has three observers exchange 10 KiB, more than a jumbo frame, with the log, store and server ports of a node, and connect to its NBD port.
A healthy node passes the screening in one round trip. After 150 ms a confirmation of 1 s follows. `health::decide_service_verdict` then calls a service blocked only if all of these hold:

| condition | excludes |
|---|---|
| no observer could use the service | one or two cut links, and a partition into two groups |
| two observers could use every service of another node | faulty observers, and a network that is slow everywhere |
| the node reports that the service's loop ran a task every 250 ms throughout | a busy or paused loop, a device that blocks it, a node that is starting |

The controller checks suspects, and all nodes in rotation. It lists a blocked node as slow, which already stops appends and puts and evacuates disks, and counts the time towards `lost_after`.
A service stays blocked until an observer has used it, so an inconclusive check does not restart that time. A blocked controller resigns.
A successor runs the same check when a gateway reports a stall, and `decide_owner_state`, now a pure function, takes its result.

| option | |
|---|---|
| pad the successor's probe | One observer would decide, and an owner with heartbeats is spared for 3.2 s. |
| leave takeovers to the controller's verdict | Measured in the simulator: a stall of 2.3 s, and of 4.3 s if the controller fails too. With the successor's own check they are below 2 s and 3 s. |
| count failed real requests | A node that is avoided gets none, so it could be neither confirmed nor cleared. They only raise the suspicion. |
| every node checks its neighbours continuously | 180 KiB per node and round. The rotation sends that much per 16 nodes, and at least once. |
| the node pings its own ports | A firewall can block loopback too. The node runs a task on each loop instead. |

## Results

Five real nodes in network namespaces, with TLS and `lost_after = "20s"`, on a loaded machine. Each figure is from one run.

| fault | longest request | afterwards |
|---|---|---|
| the owner's link drops packets above 1,500 bytes | 1.55 s; before, the whole fault | lost and repaired |
| the owner's store port is blocked | 0.21 s | lost and repaired; before, up indefinitely |

The random simulation has both faults, and seeds 100 to 199 passed.

## Wrong guess

I expected a cut link between the controller and one node to make that node lost. If both directions are cut, the node replaces the controller instead, which restarts every timer.
Only a cut of the controller's own connections lost it. Such a node now stays down, and is not lost, while observers reach it.

## Limits

- A rule that blocks only a node's outgoing connections to one port is not detected, since the observers' connections work.
- A node whose control port is blocked is down and later lost, as before, but keeps its disks, and the status does not name the port.
- The NBD port is only connected to, so a rule that drops large packets on that port alone is not detected.
- A check needs two observers. At most two nodes, or a sixteenth of all, count as blocked.
- An owner whose link loses 10% of all packets at random passes the check, and is not found slow either. After 15 s its disks still had less than half their rate in 5 of 8 runs, and in 6 of 8 before this change.
