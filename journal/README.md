# Journal

One entry per design decision: the problem, the options with their numbers, and what failed. Entries
record their time; [docs](../README.md#documentation) describe the present, and [open problems](open-problems.md) what is unfinished.

## Architecture

- [Threads, cancellation and the compiler](threads-and-cancellation.md)
- [The io_uring event loop and RPC](event-loop-and-rpc.md)
- [The etcd client](etcd-client.md)
- [The cluster version](cluster-version.md)
- [Cluster time and uptime](cluster-time.md)
- [Retention is a promise about time](retention.md)
- [The replicated log](log.md)
- [Keyed checksums](keyed-checksums.md)
- [The acknowledgement path: ticks, one thread and compression](acknowledgement-path.md)
- [Packs, index and sweep of a store node](store-packs-and-index.md)
- [The store's put path and background work](store-put-path.md)
- [Store placement and repair](store-placement-and-repair.md)
- [Every restart of a store node may be a rollback](store-rollback.md)
- [Repair with a guaranteed rate](repair-rate.md)
- [Compaction by cost and benefit](compaction.md)
- [Erasure-coded stripes](stripes.md), [what they gain and cost](stripes-measurements.md), [their review](stripes-review.md), and [their last loss and leaks](stripe-losses-and-leaks.md)
- [Small locators](small-locators.md), [the same upgrade on many disks](shared-hash-pages.md), [stripes or copies by default](default-layout.md), and [what a write costs after its acknowledgement](fold-cost.md)
- [The block map and history](map.md)
- [The disk server](disk-server.md)
- [Peer health and failed devices](peer-health.md)
- [Cheap changes of owner](takeover.md)
- [Coding the log's large batches](coded-log.md)
- [The fault run on separate machines, rebuilt](separate-machine-fault-run.md)
- [What held the space under faults](space-under-faults.md)
- [Three failures of the fault run with stripes](fault-runs-with-stripes.md)
- [Garbage collection](garbage-collection.md)
- [Resumable collection](resumable-collection.md)
- [The duration of a cycle with stripes](collection-with-stripes.md)
- [When a collection cycle starts](collection-schedule.md)
- [The NBD server and the gateway](nbd-and-gateway.md)
- [Multiplexing](multiplexing.md)
- [The gateway's cost per write, and its floor](gateway-cost.md)
- [Restarting a gateway without closing its connections](gateway-restart.md)
- [Attachments that outlive their connection, and grants](attachments-and-grants.md)
- [The control plane and the command line](control-plane.md)
- [Commands that destroy or misread](destructive-commands.md)
- [Importing images as people download them](image-import.md)

## Speed

- [The baseline](baseline.md)
- [The figures of commit af1c1a6 and earlier](figures-of-af1c1a6/README.md)
- [The figures of commit aa17c5d](figures-of-aa17c5d.md)
- [The figures of commit ef09c84](figures-of-ef09c84.md)
- [The load generator](load-generator.md)
- [The cost of a small write](write-path.md)
- [Batches, wake-ups and polling](batches-and-wake-ups.md)
- [Sends by reference and non-temporal copies](zero-copy-sends.md)
- [Overload, background work and the virtual disk](overload-and-the-device.md)
- [One scheduler, one admission controller](scheduler-and-admission.md)
- [Moving the disk that causes the load](moving-the-dominant-disk.md)
- [What etcd cost per write](etcd-cost.md)
- [The remaining CPU cost of a write, and the gateway's huge pages](remaining-cpu-cost.md)
- [The work of a tick, and what makes the p99](work-per-tick.md)
- [Two causes of latency outliers](latency-outliers.md)
- [Large writes](large-writes.md)
- [The read path](read-path.md)
- [Direct reads, and scans that bypass the cache](direct-reads-and-scans.md)
- [Reading stripes](reading-stripes.md)
- [Partial writes](partial-writes.md)
- [Commands that grew faster than their work](command-timing.md)
- [The cost of TLS](tls-cost.md)
- [Multi-buffer SHA-256](multi-buffer-hashing.md)
- [From 10 to 249 machines](fleet.md)
- [249 machines again, with ticks, peer health and stripes](fleet-with-stripes.md)
- [Packets and takeovers at 249 machines](fleet-packets.md)
- [Rewinding at scale, command timing, and the deployment page](rewind-and-deployment.md)

## Checks

- [Safety rules](safety-rules.md)
- [The simulator, the history checker and what they found](simulator.md)
- [Faults on real machines](faults-on-real-machines.md)
- [Independent check](independent-check.md)
- [Independent check of cluster version 2](independent-check-version-2.md)
- [Design review and continuous integration](design-review.md)
