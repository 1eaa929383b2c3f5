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
- [Repeating the failed fault runs](repeated-fault-runs.md)
- [Checks of 8f637b3](checks-of-8f637b3.md)
- [Faults on real machines](faults-on-real-machines.md)
- [Independent check](independent-check.md)
- [Independent check of cluster version 2](independent-check-version-2.md)
- [Design review and continuous integration](design-review.md)

## Bugs

One entry per bug, fixed or open. Models found, fixed and retested them. [What the fixes cost together](cost-of-the-fixes.md).

- [A dead client's writes are applied between two clones of `@now` (open)](bug-abandoned-write-between-two-clones.md)
- [An abandoned write replaced an acknowledged one on a shared disk](bug-abandoned-write-on-shared-disk.md)
- [A killed VM's write surfaced between two reads of its successor](bug-abandoned-write-surfaces-between-reads.md)
- [An accepted loss reuses sequence numbers, and does not fence every client](bug-accepted-loss-reuses-sequences.md)
- [An added node accepted revoked credentials](bug-added-node-accepts-revoked-credential.md)
- [An added node revoked the name of an etcd member](bug-added-node-revokes-etcd-member.md)
- [Attached disks waited for etcd on three paths](bug-attached-disks-wait-for-etcd.md)
- [A connection that opened during a restore was not fenced](bug-attachment-during-restore.md)
- [A caller chose the audit time](bug-audit-time.md)
- [A backup stalled the running VM of a rate-limited disk](bug-backup-stalls-live-disk.md)
- [After a backward correction of the clocks, a restore by time lacked writes](bug-backward-correction-repeats-times.md)
- [Cache requests bypassed the buffer limits](bug-cache-requests-exhaust-memory.md)
- [The canonical name of a past state denoted another disk](bug-canonical-name-of-past-state.md)
- [Older nodes applied changes wrongly during the upgrade](bug-changes-during-upgrade.md)
- [After an unverified start, a restore by time contained later writes](bug-clamped-timestamps-hide-an-ambiguous-time.md)
- [A command or gateway trusts a node that only other nodes have revoked](bug-clients-trust-revoked-node.md)
- [A restore by time was wrong while cluster time was off](bug-clock-error-has-no-bound.md)
- [A client that closed as its gateway ended was never detached](bug-close-at-gateway-exit-needs-force.md)
- [A client's close was recognized by an error's message](bug-close-recognized-by-message.md)
- [A cleanly unplugged disk kept its attachment](bug-closed-disk-keeps-attachment.md)
- [The server's own close of a fenced direct reader blocked new direct writers](bug-closed-fenced-reader-blocks-writers.md)
- [A closed past state kept its disk's history from collection](bug-closed-past-state-stays-pinned.md)
- [Collection without a member filled the cluster with copies of duplicates](bug-collection-copies-duplicates.md)
- [Frequent faults can fill a cluster with garbage (partly open)](bug-collection-needs-every-member.md)
- [A command fails over a very slow link although its fold later completes](bug-command-fails-before-put-timeouts-have-grown.md)
- [A command failed if its fold took over 30 s](bug-command-fails-on-slow-fold.md)
- [A command waited for ever on a node that had lost etcd](bug-command-waits-on-node-without-etcd.md)
- [One cut link made commands fail](bug-commands-over-cut-link.md)
- [Commands stayed on a node that was cut off](bug-commands-stay-on-cut-off-node.md)
- [Compaction moved blocks onto three directories that were then discarded](bug-compaction-onto-empty-directories.md)
- [Compaction could stall on a full cluster](bug-compaction-stalls-on-full-cluster.md)
- [Concurrent `node add` commands gave several hosts one id](bug-concurrent-node-add.md)
- [Concurrent retention changes stalled the writes of their disks](bug-concurrent-retention-changes-stall-writes.md)
- [Connecting over one cut link fenced a healthy owner](bug-connecting-fences-live-owner.md)
- [A running writer counted as closed if its connection timed out under a blocked reply](bug-consumed-timeout-detaches-writer.md)
- [The copy of a skipped disk's entries was never repaired](bug-copy-of-skipped-disk-is-not-repaired.md)
- [Writes never resumed after a store outage had filled the log (partly open)](bug-copy-of-skipped-disk-waits-for-log-space.md)
- [A corrupt file `probe` kept a node from starting](bug-corrupt-probe-file-stops-node.md)
- [A collection cycle failed the commands that awaited a slow fold](bug-cycle-fails-slow-fold.md)
- [A forced deletion did not fence](bug-deletion-does-not-fence.md)
- [Deleting a disk failed while the store became full](bug-deletion-fails-as-store-fills.md)
- [A node that was full when it left blocked the narrowing of stripes](bug-departed-full-node-blocks-narrowing.md)
- [The history of a detached disk outlasts its retention](bug-detached-history-outlasts-retention.md)
- [A lost wake-up deadlocked a store](bug-device-scheduler-deadlock.md)
- [A client without a gateway hangs with its node (open)](bug-direct-client-hangs.md)
- [A fenced direct client escaped if it had never written](bug-direct-reader-escapes-fence.md)
- [Requests before a disconnect were dropped if the gateway restarted](bug-disconnect-during-gateway-restart.md)
- [Disconnected clients of a shared disk fenced a running VM](bug-disconnected-writers-fence-shared-disk.md)
- [`disk info` reported `not_found` for an intact disk](bug-disk-info-reports-not-found.md)
- [A drain was complete before etcd knew](bug-drain-ends-before-publication.md)
- [`node drain --wait` outlived a cancellation, and could end before a repair](bug-drain-wait.md)
- [A draining member hid that stripes depended on one failure domain](bug-draining-member-hides-domain-dependence.md)
- [A drain beside a down node throttled the writes of an empty cluster](bug-draining-node-throttles-writes.md)
- [Emptied stripe groups made the loss of one rack unavailable](bug-emptied-group-counts-as-unreadable.md)
- [A third loss was counted as the first, and the health was `ok`](bug-empty-node-completes-repair.md)
- [A node without files joined an etcd that had started without its data](bug-empty-node-joins-empty-etcd.md)
- [A repaired loss after an ended outage stopped expiry](bug-ended-outage-stops-expiry.md)
- [A node did not start after its two devices had failed in turn](bug-equal-pack-numbers.md)
- [etcd's quota and certificates](bug-etcd-quota-and-certificates.md)
- [A test waited for an etcd leader that it had removed](bug-etcdctl-waits-for-removed-leader.md)
- [Nodes that ran without a device denied its objects](bug-excluded-device-proves-absence.md)
- [An expired gateway credential failed a returning reader for good](bug-expired-credential-fails-reader.md)
- [A gateway with an expired credential opened disks for new clients](bug-expired-gateway-opens-disks.md)
- [An export at a very low limit failed after a purge of its disk](bug-export-forgets-rate-limit.md)
- [Overlapping exports published an incomplete file](bug-export-partial-file-collision.md)
- [A failed allocation ends a process (open)](bug-failed-allocation-aborts.md)
- [A start without the host's address superseded the node's own directories](bug-failed-listen-marks-directory-superseded.md)
- [Failed starts used up the pack numbers](bug-failed-starts-use-up-pack-numbers.md)
- [A failed second XFS device made its node exit at every start](bug-failed-xfs-device-stops-node.md)
- [The health was `degraded` while a disk could not be folded](bug-failing-fold-only-degraded.md)
- [`fallback_probe` kept a node from leaving out a corrupt device](bug-fallback-probe-keeps-corrupt-device.md)
- [The fault run passed with stalls of 108 s](bug-fault-run-ignores-stalls.md)
- [A fenced QEMU hung after `disk reconnect`](bug-fenced-client-hangs-after-reconnect.md)
- [A fenced writer overwrote a restore through its reader's attachment](bug-fenced-writer-takes-reader-attachment.md)
- [The failure of a node's first device stopped its whole store](bug-first-device-stops-store.md)
- [Listing a new device first abandoned the log](bug-first-directory-abandons-log.md)
- [A gateway asked only its first successor](bug-first-successor.md)
- [The first upgraded node did not start although etcd had a quorum](bug-first-upgraded-node-counts-removed-members.md)
- [A fold over a very slow link never completed](bug-fold-fails-on-slow-link.md)
- [A client of a rate-limited disk forced folds without limit](bug-forced-folds-outside-limits.md)
- [A plaintext cluster used another cluster's etcd, and dropped acknowledged writes](bug-foreign-etcd-member.md)
- [Another client's resumption made a VM's writes vanish](bug-foreign-resumption-drops-writes.md)
- [A client's bytes made every later gateway abort](bug-forged-replay-mark.md)
- [A replaced host that booted again evicted its replacement](bug-former-host-evicts-replacement.md)
- [Small reads of a fragmented write took gigabytes](bug-fragmented-reads-exhaust-memory.md)
- [One frozen node has the times of its freeze refused for all disks](bug-frozen-node-refuses-times.md)
- [A full cluster with three repaired losses stopped expiring](bug-full-cluster-counts-as-outage.md)
- [A restart after the device had filled reported a loss](bug-full-device-loses-pack-list.md)
- [With full log devices, one large write blocked a takeover](bug-full-log-device-blocks-takeover.md)
- [One full node blocked all narrowing](bug-full-member-blocks-narrowing.md)
- [A cluster stayed full after a lost node had returned](bug-full-nodes-keep-surplus-copies.md)
- [A full node that returned kept an obsolete fragment for another cycle](bug-full-owner-keeps-obsolete-stripe.md)
- [A full node that is alone in the second failure domain keeps the health `degraded`](bug-full-single-node-keeps-health-degraded.md)
- [A full state directory failed a writer after two crashes](bug-full-state-directory-fails-writer.md)
- [A full transaction was not guarded](bug-full-transaction-is-unguarded.md)
- [Going back to an older gateway hung its clients](bug-gateway-downgrade-hangs.md)
- [A gateway on its host's name listened on every interface, and its upgrade hung its clients](bug-gateway-listens-on-wildcard.md)
- [A pipe as the log ends or stalls the gateway (open for the stall)](bug-gateway-log-pipe.md)
- [Frequent gateway restarts starve a slow request (open)](bug-gateway-restarts-starve-request.md)
- [A plaintext gateway served the disks of another cluster](bug-gateway-serves-other-cluster.md)
- [A gateway took the clients of another that had the same path in another mount namespace](bug-gateways-share-keeper.md)
- [The steps to grow a disk failed on an idle VM](bug-grow-steps-fail-on-idle-vm.md)
- [A gateway took older nodes for unresponsive while it opened many disks](bug-handshake-backlog-looks-unresponsive.md)
- [The health was `ok` while moving stripes depended on one failure domain](bug-health-ok-during-fragment-handoff.md)
- [The health was `ok` although stripes or objects were short](bug-health-ok-with-short-stripes.md)
- [The health was `ok` with three store nodes, at etcd's quota, and on a full cluster](bug-health-ok-without-fault-tolerance.md)
- [The recovery commands failed beside a heavy writer](bug-history-commands-beside-heavy-writer.md)
- [A long log or export failed after a collection or a crash](bug-history-read-loses-its-state.md)
- [The first write of an idle stream waits without etcd and one log node (open)](bug-idle-stream-write-waits.md)
- [The advice for a backing file of unstated format failed for QED and qcow](bug-import-advice-for-qed-overlays.md)
- [An import missed mapped writes on FUSE and on some overlays](bug-import-misses-mapped-writes-on-overlays.md)
- [A file that was written through a shared mapping was imported torn](bug-import-misses-mapped-writes.md)
- [The first segment of a DMG was imported alone](bug-import-of-a-dmg-segment.md)
- [A fixed VHD was imported as the VHD that its disk starts with](bug-import-of-a-nested-vhd.md)
- [A truncated backing file behind a URL was imported](bug-import-of-a-truncated-file-on-a-server.md)
- [A block device that was being written was imported torn](bug-import-of-a-written-device.md)
- [An ESXi snapshot that ended before a grain table was imported](bug-import-of-an-extent-without-grain-tables.md)
- [A backing file with an unusual name escaped an import's validation](bug-import-skips-validation-of-references.md)
- [An import through a symbolic link took another image's data file](bug-import-takes-data-file-beside-a-link.md)
- [An import took a qcow2's data file from the working directory](bug-import-takes-other-data-file.md)
- [An import through a symbolic link resolves references beside the link (open)](bug-import-through-links.md)
- [Two raw files that an import cannot recognize](bug-import-undecidable-raw-files.md)
- [`image import` published wrong bytes for eight kinds of input](bug-import-wrong-bytes.md)
- [An import published the text of a zip's symbolic link](bug-import-zip-symbolic-link.md)
- [The health was `ok` after a check of three losses that a stopped node had made inconclusive](bug-inconclusive-check-is-forgotten.md)
- [Intermittent read errors deleted intact copies](bug-intermittent-read-errors-delete-copies.md)
- [A gateway's restart during a detachment left the disk needing `--force`](bug-interrupted-detachment-needs-force.md)
- [Interrupted mark tasks ran last](bug-interrupted-mark-tasks-ran-last.md)
- [SIGTERM did not end `restore-many` during an outage of etcd](bug-interrupted-restore-many-waits-for-etcd.md)
- [A gateway kill during the first write let a second writer overwrite a restore](bug-kill-during-exchange-drops-fence.md)
- [A gateway kill during an exchange could fail both connections](bug-kill-during-exchange-fails-both.md)
- [With unequal capacities, acknowledged writes did not fit](bug-large-node-hides-full-nodes.md)
- [Bit rot in a pack's last extent passed for a torn write](bug-last-extent-damage-unreported.md)
- [A second node that returns after its process has written escapes the fence](bug-late-node-escapes-fence.md)
- [An export of a disk with a low bandwidth limit never completed](bug-limited-export-times-out.md)
- [A gateway restarted the reads of a rate-limited past state](bug-limited-past-state-restarts.md)
- [A gateway could not list the exports of a credential with several hundred grants](bug-listing-many-grants.md)
- [Locators were dropped while the holders of their stripes were only empty for a while](bug-locators-dropped-beside-empty-nodes.md)
- [A log node discarded a batch after a transient read error](bug-log-discards-batch-after-read-error.md)
- [`disk log --from-time` omitted writes after an ambiguous time](bug-log-from-ambiguous-time-omits-writes.md)
- [A write could have its three copies in one failure domain](bug-log-write-in-one-failure-domain.md)
- [`node remove` gave up last copies once another loss had been repaired](bug-loss-count-reset.md)
- [A restore needed no `--force` after a server had closed a running writer's connection](bug-lost-connection-detaches-writer.md)
- [One lost TCP flow stalled a gateway or a relay](bug-lost-flow.md)
- [`accept-loss` did not list a disk whose handed-over entries were lost](bug-lost-handover-is-not-listed.md)
- [The loss of one rack stopped expiry](bug-lost-rack-counts-as-outage.md)
- [A lost block of an unfolded write blocked folds and collection](bug-lost-reference-blocks-folds.md)
- [One process's connections to one disk stalled a gateway's other clients](bug-many-connections-stall-gateway.md)
- [More than 256 disconnects from a shared disk later fenced its running VM](bug-many-disconnects-leave-writers.md)
- [Thousands of simultaneous resumptions made no progress](bug-mass-resumption-never-ends.md)
- [A reconnecting source fenced the destination of its migration](bug-migration-destination-is-fenced.md)
- [Two wrong clocks set the cluster's time](bug-minority-sets-cluster-time.md)
- [A missing or truncated pack went unreported](bug-missing-pack-unreported.md)
- [One missing page suspends collection until a purge](bug-missing-page-stops-collection.md)
- [One node's monotonic clock misdated its writes](bug-monotonic-clock-misdates-writes.md)
- [The balancer stalled a disk for a whole etcd outage](bug-move-during-etcd-outage.md)
- [The refusal of `disk move` named a relaying node as the client to stop](bug-move-refusal-names-relay.md)
- [In a DNS outage, one dead node stopped all writes](bug-name-lookups-stall-devices.md)
- [Narrowing counted a lost fragment as freed space](bug-narrowing-counts-lost-fragment.md)
- [The compaction of stripes used up the reserves](bug-narrowing-takes-reserves.md)
- [A drain never ended with stripes and `gc_interval = "0"`](bug-narrowing-waits-for-manual-collection.md)
- [A new network namespace of the gateway ends the need for `--force`](bug-new-gateway-namespace-needs-no-force.md)
- [A node that was added before a VM's next request took the writer's attachment](bug-new-node-takes-writer-attachment.md)
- [A newer reading node failed its process after a reconnection](bug-newer-reader-fails-writer.md)
- [A node without file descriptors blocked its clients' writes](bug-node-without-descriptors.md)
- [Collection warned of blocks that need lost nodes after a single loss](bug-obsolete-locator-warning.md)
- [A node started on old data below the mount point of its missing device](bug-old-data-below-mount-point.md)
- [Under an older controller, a scrub did not name a damaged disk](bug-older-controller-hides-damage.md)
- [An older gateway never completed a read of a rate-limited past state](bug-older-gateway-limited-past-state.md)
- [The only full node stayed full after a lost node had returned](bug-only-full-node-keeps-narrow-stripes.md)
- [An open past state was unpinned after an hour](bug-open-past-state-is-unpinned.md)
- [A plaintext cluster swept the store of another cluster](bug-other-cluster-on-reused-host.md)
- [History could not expire once other files had taken the reserves](bug-other-files-block-expiry.md)
- [An idle QEMU in another network namespace escapes its fence (open after a crash)](bug-other-network-namespace-escapes-fence.md)
- [History expired during an outage](bug-outage-counts-as-uptime.md)
- [An outage counted as uptime once its nodes were lost](bug-outage-ends-at-lost-after.md)
- [An outage ends when one of its three nodes is removed](bug-outage-with-a-removed-node.md)
- [Nodes were unreachable on hosts with Debian's `127.0.1.1` line](bug-own-name-is-loopback.md)
- [A node counted its own pause as slowness of the store nodes](bug-own-pause-delays-fallback-puts.md)
- [A node that was cut off aborted while it checked an owner](bug-owner-check-reads-failed-probe.md)
- [A node that alone lacked etcd kept its disks](bug-owner-without-etcd-keeps-disks.md)
- [Directories that had never been used together had equal pack numbers](bug-pack-numbers-of-separate-directories.md)
- [Large writes starved on a saturated gateway that restarts (open)](bug-partial-payloads-under-gateway-restarts.md)
- [Unaligned trims stopped folds and expiry on a full cluster](bug-partial-trims-block-folds.md)
- [A short partition disconnected a relay's clients](bug-partition-closes-relayed-clients.md)
- [A node counts a partition from the store nodes as their slowness](bug-partition-delays-fallback-puts.md)
- [Idle connections to past states took a node's memory without bound](bug-past-state-overlay-memory.md)
- [A paused node finished a change after its command had failed](bug-paused-coordinator.md)
- [The retry timeout expires while a gateway is paused (open)](bug-paused-gateway-ends-retry-timeout.md)
- [A restarted gateway confirmed a closed client](bug-probe-after-gateway-restart.md)
- [Progress reports hid a server whose reads hung](bug-progress-reports-hide-hung-reads.md)
- [A client can bind a name in the gateway's network namespace](bug-proxy-socket-can-be-bound.md)
- [`purge --damaged` destroyed an intact disk that reused a name](bug-purge-damaged-reused-name.md)
- [A client of `NAME:ID` escaped its fence by `disk reconnect`](bug-qualified-name-escapes-fence.md)
- [A retention that was raised and shortened between two folds was forgotten](bug-raised-retention-is-forgotten.md)
- [Three ways around a disk's rate limits](bug-rate-limits-bypassed.md)
- [A returning reader of a deleted image got no reply](bug-reader-of-deleted-image-waits.md)
- [Small reads after a change of owner took gigabytes](bug-reads-after-move-exhaust-memory.md)
- [Refused writes starved reads through a gateway](bug-reads-behind-refused-writes.md)
- [A reconnecting writer got its own fenced attachment](bug-reconnect-swaps-attachments.md)
- [A client that reconnects escapes its fence](bug-reconnecting-client-escapes-fence.md)
- [Recovered entries did not count against the bound on unfolded data](bug-recovered-entries-outside-bound.md)
- [A process could not open a new disk with a deleted disk's name](bug-recreated-disk-gets-old-attachment.md)
- [A third empty directory was accepted after an interrupted start](bug-refill-guard-misses-interrupted-start.md)
- [A refusal of the retry timeout can last until QEMU exits (open)](bug-refusal-outlasts-retry-timeout.md)
- [A full cluster closed a gateway's TCP client instead of refusing its writes](bug-refusals-use-up-client-probes.md)
- [The refused start of a third empty node changed the cluster](bug-refused-empty-node-registers.md)
- [A relayed client that closed with requests outstanding left its disk needing `--force`](bug-relayed-close-needs-force.md)
- [A revoked client's relayed requests went on being applied](bug-relayed-requests-outlast-revocation.md)
- [`node remove` accepted a node seconds after its left-out device had returned](bug-removal-after-device-returns.md)
- [`node remove` accepted a node whose device had just been listed again](bug-removal-after-relisted-device.md)
- [One removal and two empty nodes left the health `ok`](bug-removal-and-two-empty-nodes-hide-loss.md)
- [`node remove` accepted the running node with the last copy of every block](bug-removal-below-three-members.md)
- [A loss that was long repaired made two dead nodes need `--force`](bug-removal-counts-repaired-loss.md)
- [`node remove` deleted last copies while two nodes were refilled](bug-removal-during-refill.md)
- [`node remove` accepted running nodes whose left-out devices held last copies](bug-removal-ignores-excluded-device.md)
- [`node remove` gave up a stopped node while two members restored their fragments](bug-removal-ignores-fragment-refill.md)
- [`node remove` ignored the fragments of a node that joins had replaced in a group](bug-removal-ignores-holder-replaced-by-join.md)
- [`node remove` and `node drain --wait` ignored the log](bug-removal-ignores-log.md)
- [`node remove` gave up a stopped node after two nodes had been added](bug-removal-ignores-new-members.md)
- [`node remove` ignored the fragments of a stopped former holder](bug-removal-ignores-stopped-former-holder.md)
- [`node remove` missed a loss that was published during an update of the table](bug-removal-misses-concurrent-loss.md)
- [A drain or a later loss ended the protection of left-out devices](bug-removal-of-drained-excluded-devices.md)
- [Removing three draining nodes in a loop lost their fragments](bug-removal-of-draining-nodes-together.md)
- [A node that was removed while disconnected made a restore need `--force`](bug-removed-node-needs-force.md)
- [A fenced QEMU overwrote a restore after its host was renamed](bug-renamed-host-drops-fence.md)
- [A restore to a repeated time included later writes](bug-repeated-time-has-later-writes.md)
- [Replacing a host revived a revoked credential](bug-replaced-host-revives-credential.md)
- [A former owner served stale reads after a cut-off node was replaced](bug-replaced-member-counts-as-seal.md)
- [The former process of a replaced node kept serving, and counted its own store as a copy](bug-replaced-process-keeps-serving.md)
- [The old process of a replaced node overwrote its successor's store record](bug-replaced-process-overwrites-mark.md)
- [The documented replacement of a credential failed running VMs](bug-replacement-credential-lacks-grants.md)
- [Replacing a credential silently skipped a deleted image](bug-replacement-credential-skips-deleted-images.md)
- [A replacement node is bound to the disk of an earlier reconnection](bug-replacement-node-is-bound-to-old-disk.md)
- [A gateway stored 192 MiB for each client that read no replies](bug-replay-buffers-of-stalled-clients.md)
- [A replay failed with `not_found` during a partition](bug-replay-fails-during-partition.md)
- [A cleanly unplugged disk could not be plugged in again until its QEMU exited](bug-replugged-disk-stays-refused.md)
- [A resize during a start on wrong clocks got the times of other disks refused](bug-resize-on-wrong-clocks-refuses-other-disks.md)
- [An immediate restart failed with "Address already in use"](bug-restart-finds-its-address-in-use.md)
- [A gateway's restart forgets the retry timeout](bug-restart-forgets-retry-timeout.md)
- [A restart during an unverified start refuses times although all clocks are right](bug-restart-in-unverified-start-refuses-times.md)
- [A node that restarted on a failed log device never became lost](bug-restart-loop-prevents-loss.md)
- [A returned source fences its migration's destination after a gateway's restart (open for a queued write)](bug-restart-prevents-taking-attachment.md)
- [A gateway restarted slow requests for ever](bug-restarted-requests.md)
- [Restarts filled the log's device, and the node never started again](bug-restarts-fill-log-device.md)
- [`restore-many` is not atomic after its checks](bug-restore-many-is-not-atomic.md)
- [`restore-many` restored another disk's state](bug-restore-many-resolves-names-twice.md)
- [The revert of `restore-many` discarded acknowledged writes](bug-restore-many-revert-discards-writes.md)
- [The revert of `restore-many` rewound the disk of a running VM](bug-restore-many-revert-rewinds-readers.md)
- [A restored grant did not help a VM that once had two nodes](bug-restored-grant-stays-refused.md)
- [Restores and checkpoints took the reserve that expiry needs](bug-restores-take-expiry-reserve.md)
- [Restores could take the reserve of folds before the last writes were folded (partly open)](bug-restores-take-fold-reserve.md)
- [A handshake that resumed a retained attachment escaped its fence](bug-resumed-handshake-escapes-fence.md)
- [A cleanly closed disk needed `--force` after a reader had resumed its attachment](bug-resumption-erases-detachment.md)
- [Without etcd, a gateway asked every other node before the owner](bug-resumption-searched-without-etcd.md)
- [Fragments that a lost node brought back were not collected](bug-returned-fragments-stay.md)
- [A node that returned from a partition fenced healthy owners](bug-returning-node-fences-owners.md)
- [A reader that reconnected got another image of the same name](bug-returning-reader-gets-another-image.md)
- [A node with another node's directory waited for ever, and blamed etcd](bug-reused-directory-blames-etcd.md)
- [The revert of `restore-many` hid an earlier deleted disk from `undelete`](bug-revert-hides-deleted-disk.md)
- [The revert of `restore-many` lifted the fence of a direct client](bug-revert-lifts-direct-fence.md)
- [A reverted line lifted the fence of an earlier restore](bug-revert-lifts-earlier-fence.md)
- [A reverted line of `restore-many` left a running client fenced](bug-reverted-line-leaves-client-fenced.md)
- [A revocation waited for a dead watch](bug-revocation-misses-dead-watch.md)
- [A revoked grant stayed effective on a node without etcd](bug-revocation-without-etcd.md)
- [After the revocation of a host, its etcd member could not be replaced](bug-revoked-etcd-member-not-replaceable.md)
- [A revoked grant returned](bug-revoked-grant-returns.md)
- [A revoked node kept its access to etcd](bug-revoked-node-keeps-etcd-access.md)
- [A revocation left an open past state pinned](bug-revoked-past-state-stays-pinned.md)
- [The health stayed `ok` when a node restarted without the role `log`](bug-role-removed-unnoticed.md)
- [A running fold expired history after the retention had been raised](bug-running-fold-ignores-raised-retention.md)
- [A scrub before the removal of three lost nodes left the health `ok`](bug-scrub-before-removal-hides-loss.md)
- [A scrub blamed intact parity fragments](bug-scrub-blames-intact-parity.md)
- [A scrub passed although a pack's file was deleted](bug-scrub-misses-deleted-pack.md)
- [A scrub passed after it had found a stripe undecodable](bug-scrub-passes-after-lost-stripe.md)
- [A scrub named disks that only an earlier check had found damaged](bug-scrub-repeats-old-damage.md)
- [A scrub restored copies while the health was `ok`](bug-scrub-restores-at-health-ok.md)
- [A scrub took a cached block for a stored one](bug-scrub-trusts-cache.md)
- [A clone failed if a collection cycle began just after its slow fold](bug-second-cycle-fails-clone.md)
- [The wait for a second failure domain had no bound](bug-second-domain-stops-io.md)
- [A second node wrote to a new disk of the same name](bug-second-node-reaches-recreated-disk.md)
- [The return to a newer directory went unreported](bug-second-rollback-unreported.md)
- [A process's second writer had writes acknowledged and never applied](bug-second-writer-takes-lower-numbers.md)
- [`cluster audit --settle` denied a change whose record had been trimmed](bug-settle-denies-trimmed-change.md)
- [The simulation's liveness phase ignored the advice of a refusal](bug-simulated-operator-ignores-refusal.md)
- [The copy of a skipped disk's entries stayed in one failure domain](bug-skipped-entries-stay-in-one-domain.md)
- [Large transfers on a slow link were evicted for ever](bug-slow-link-eviction.md)
- [One slow sample put a starting clock 0.3 s off](bug-slow-sample-sets-start-time.md)
- [The soak's limits had been raised, and stripes exceed even those](bug-soak-limits.md)
- [Saved marks and journals could contain frames of a deleted file](bug-stale-mark-frames.md)
- [A stale request to a disk's owner was applied later](bug-stale-owner-request.md)
- [Readers of past states on several servers exceeded their common limit](bug-stale-rate-limit-share.md)
- [A former owner whose clock stopped served a stale read](bug-stale-read-after-stopped-clock.md)
- [A device that stalled during its sweep stopped all collection](bug-stalled-device-stops-collection.md)
- [A fold that hung without an error left the health `ok`](bug-stalled-fold-is-not-reported.md)
- [Stalled readers delayed another client's small reads](bug-stalled-readers-delay-small-reads.md)
- [A stalled state directory stopped every VM of a gateway](bug-stalled-state-directory-stops-gateway.md)
- [A node dropped the role `store` while it held fragments](bug-store-role-dropped-with-fragments.md)
- [A write that is stored across a gateway's restart is acknowledged and lost](bug-stored-write-is-skipped.md)
- [Stripes depended on a domain that had all nodes but one](bug-stripes-depend-on-one-failure-domain.md)
- [With failure domains, collection dropped undecodable stripes that had live blocks](bug-stripes-dropped-with-failure-domains.md)
- [A takeover waits for one member after two others have restarted (open)](bug-takeover-waits-after-restarts.md)
- [Beside a lost node, a takeover or read waits for paused nodes (open)](bug-takeover-waits-for-paused-node.md)
- [A gateway closed its TCP client at the fifth takeover of one write (partly open)](bug-takeovers-use-up-client-probes.md)
- [Most readers did not resume after a gateway's restart without etcd](bug-thread-without-stream-awaits-etcd.md)
- [Three short rollbacks shorten the log unnoticed (open)](bug-three-short-log-rollbacks.md)
- [The health is `ok` after all three holders of an object have lost it](bug-three-store-rollbacks.md)
- [`disk timeline` failed for an ambiguous time that nobody had given](bug-timeline-fails-near-ambiguous-time.md)
- [The timeline listed sectors of prose as a burst](bug-timeline-lists-text-sectors.md)
- [`disk timeline` missed a burst beside compressible writes](bug-timeline-misses-mixed-burst.md)
- [`disk timeline` missed short bursts in long ranges](bug-timeline-misses-short-bursts.md)
- [The timeline omitted a burst of unaligned writes](bug-timeline-misses-unaligned-burst.md)
- [`disk timeline` listed bursts from outside its range](bug-timeline-outside-range.md)
- [TLS 1.2 alerts took memory without bound, and RPC accepted TLS 1.2](bug-tls-alert-queue.md)
- [Over TLS, replies before a disconnect were lost](bug-tls-disconnect-drops-replies.md)
- [Exports and imports never completed on a slow link](bug-transfer-on-slow-link.md)
- [Without etcd, a QEMU with two nodes hung after a reconnection](bug-two-connections-need-etcd.md)
- [A gateway unpins the readers of another with the same address](bug-two-gateways-share-state.md)
- [A request to the metrics port took memory without bound](bug-unbounded-metrics-request.md)
- [A history of the scheduled fault run ended `undecided`](bug-undecided-history.md)
- [Collection dropped the last fragments of a lost stripe](bug-undecodable-stripe-dropped.md)
- [Failed folds and restored copies in clusters with older nodes (no loss)](bug-unexplained-errors-in-mixed-clusters.md)
- [A credential without grants could exhaust a node's memory through an RPC port](bug-unfinished-rpc-frames.md)
- [One disk's unfoldable write stopped the folds of its whole stream](bug-unfoldable-write-stops-its-stream.md)
- [A running VM's disk was deleted or restored without `--force`](bug-unforced-change-under-writer.md)
- [A device that failed only reads stayed healthy](bug-unreadable-device-stays-healthy.md)
- [A read did not report an unreadable fragment](bug-unreadable-fragment-unreported.md)
- [A read error got a healthy node refused as replaced](bug-unreadable-generation.md)
- [An unreadable `identity` file of a data directory stopped every start](bug-unreadable-node-identity.md)
- [One unreadable sector failed every scrub and every start](bug-unreadable-sector-stops-node.md)
- [The test of a failed device was unstable](bug-unstable-failed-device-test.md)
- [A missing table of heads that no disk needed suspended collection](bug-unused-table-stops-collection.md)
- [An unverified start on two wrong clocks refuses times at which all clocks were right](bug-unverified-start-refuses-earlier-times.md)
- [A command aborted if standard error was full or closed](bug-unwritable-standard-error.md)
- [A fenced direct client escaped if it had only read since reconnecting](bug-unwritten-direct-client-escapes-fence.md)
- [After an upgrade, a reconnection failed a writer that had an older node](bug-upgrade-forgets-which-node-wrote.md)
- [The fault run could not upgrade from 0.2.0](bug-upgrade-run-assumes-version-1.md)
- [`disk info` printed the URI of another disk](bug-uri-of-deleted-disk.md)
- [A handshake that waits for the cluster escapes its fence](bug-waiting-handshake-escapes-fence.md)
- [`LocatorThatIsPutDuringItsCheckIsKept` had been weakened](bug-weakened-test-of-locator-check.md)
- [`GcRestartTest` had been weakened](bug-weakened-test-of-restarts.md)
- [A withdrawn pin returned](bug-withdrawn-pin-returns.md)
- [A withdrawn write delayed the next write of its disk](bug-withdrawn-writes-are-charged.md)
- [A node without file descriptors blocks its clients' writes](bug-writes-without-descriptors.md)
- [One wrong clock kept three of five nodes from starting](bug-wrong-clock-blocks-start.md)
- [`PRIVATE` and `live_bytes` were wrong](bug-wrong-space-figures.md)
