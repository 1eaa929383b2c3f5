# Journal: gateway

Generated by `scripts/index-journal`.

- [Open problems](open-problems.md)

## Decisions

| entry | date | status |
|---|---|---|
| [Attachments that outlive their connection, and grants](decisions/attachments-and-grants.md) | 2027-01-08 | current |
| [Attachments, sessions and origins](decisions/attachments.md) | 2027-01-10 | current |
| [A restart of many gateways does little work, and keeps what it has done](decisions/cheap-restart.md) | 2027-01-10 | current |
| [Changed blocks as a dirty bitmap](decisions/dirty-bitmaps.md) | 2027-01-10 | current |
| [Restarting a gateway without closing its connections](decisions/gateway-restart.md) | 2027-01-08 | current |
| [Several threads in a gateway](decisions/helper-threads.md) | 2027-01-10 | current |
| [Multiplexing, home nodes and the gateway's ticks](decisions/multiplexing.md) | 2027-01-08 | current |
| [The NBD server and the gateway](decisions/nbd-and-gateway.md) | 2027-01-08 | current |
| [The gateway's own request path](decisions/request-path.md) | 2027-01-10 | current |
| [vhost-user-blk in the gateway](decisions/vhost-user.md) | 2027-01-10 | current |

## Measurements

| entry | date | status |
|---|---|---|
| [The gateway's cost per write, and its floor](measurements/gateway-cost.md) | 2027-01-09 | recorded |

## Bugs

| entry | date | status |
|---|---|---|
| [A guest that migrated after a resize never learned its size](bugs/size-is-not-announced-after-a-migration.md) | 2027-01-10 | open |
| [A gateway closed its TCP client at the fifth takeover of one write](bugs/takeovers-use-up-client-probes.md) | 2027-01-09 | open |
| [A client without a gateway hangs with its node](bugs/direct-client-hangs.md) | 2027-01-09 | limit |
| [Frequent gateway restarts starve a slow request](bugs/gateway-restarts-starve-request.md) | 2027-01-09 | limit |
| [Large writes starved on a saturated gateway that restarts](bugs/partial-payloads-under-gateway-restarts.md) | 2027-01-09 | limit |
| [A VM that is paused while its gateway is down saves a state that cannot be loaded](bugs/paused-vm-saves-an-unloadable-state.md) | 2027-01-10 | limit |
| [A process could not open a new disk with a deleted disk's name](bugs/recreated-disk-gets-old-attachment.md) | 2027-01-09 | limit |
| [A refusal of the retry timeout can last until QEMU exits](bugs/refusal-outlasts-retry-timeout.md) | 2027-01-09 | limit |
| [A legacy virtio driver got no disk](bugs/any-layout-is-refused.md) | 2027-01-10 | fixed |
| [A connection that opened during a restore was not fenced](bugs/attachment-during-restore.md) | 2027-01-09 | fixed |
| [Cache requests bypassed the buffer limits](bugs/cache-requests-exhaust-memory.md) | 2027-01-09 | fixed |
| [A client that closed as its gateway ended was never detached](bugs/close-at-gateway-exit-needs-force.md) | 2027-01-09 | fixed |
| [A cleanly unplugged disk kept its attachment](bugs/closed-disk-keeps-attachment.md) | 2027-01-09 | fixed |
| [The server's own close of a fenced direct reader blocked new direct writers](bugs/closed-fenced-reader-blocks-writers.md) | 2027-01-09 | fixed |
| [A running writer counted as closed if its connection timed out under a blocked reply](bugs/consumed-timeout-detaches-writer.md) | 2027-01-09 | fixed |
| [A fenced direct client escaped if it had never written](bugs/direct-reader-escapes-fence.md) | 2027-01-09 | fixed |
| [Requests before a disconnect were dropped if the gateway restarted](bugs/disconnect-during-gateway-restart.md) | 2027-01-09 | fixed |
| [Disconnected clients of a shared disk fenced a running VM](bugs/disconnected-writers-fence-shared-disk.md) | 2027-01-09 | fixed |
| [A gateway that is upgraded early waits for version 3](bugs/early-gateway-waits-for-version-3.md) | 2027-01-10 | fixed |
| [A gateway with an expired credential opened disks for new clients](bugs/expired-gateway-opens-disks.md) | 2027-01-09 | fixed |
| [A fenced QEMU hung after `disk reconnect`](bugs/fenced-client-hangs-after-reconnect.md) | 2027-01-09 | fixed |
| [A fenced writer overwrote a restore through its reader's attachment](bugs/fenced-writer-takes-reader-attachment.md) | 2027-01-09 | fixed |
| [A disk's first write waited for the rate limit of another disk](bugs/first-write-waits-for-throttled-disk.md) | 2027-01-10 | fixed |
| [Another client's resumption made a VM's writes vanish](bugs/foreign-resumption-drops-writes.md) | 2027-01-09 | fixed |
| [A full state directory failed a writer after two crashes](bugs/full-state-directory-fails-writer.md) | 2027-01-09 | fixed |
| [Going back to an older gateway hung its clients](bugs/gateway-downgrade-hangs.md) | 2027-01-09 | fixed |
| [A pipe as the log ends or stalls the gateway (open for the stall)](bugs/gateway-log-pipe.md) | 2027-01-09 | fixed |
| [A plaintext gateway served the disks of another cluster](bugs/gateway-serves-other-cluster.md) | 2027-01-09 | fixed |
| [A gateway took the clients of another that had the same path in another mount namespace](bugs/gateways-share-keeper.md) | 2027-01-09 | fixed |
| [A missing page of a guest's memory crashed every gateway in turn](bugs/guest-memory-fault.md) | 2027-01-10 | fixed |
| [A guest's reboot or death stalled the other disks of its gateway](bugs/guest-unmapping-stalls-the-loop.md) | 2027-01-10 | fixed |
| [A handshake that times out hides its cause](bugs/handshake-timeout-hides-its-cause.md) | 2027-01-10 | fixed |
| [A gateway's restart during a detachment left the disk needing `--force`](bugs/interrupted-detachment-needs-force.md) | 2027-01-09 | fixed |
| [A gateway could not join an attachment whose first session it had not seen](bugs/join-needs-first-secret.md) | 2027-01-10 | fixed |
| [A gateway that was killed just after a handshake lost that connection](bugs/kill-after-handshake-loses-connection.md) | 2027-01-10 | fixed |
| [A gateway kill during the first write let a second writer overwrite a restore](bugs/kill-during-exchange-drops-fence.md) | 2027-01-09 | fixed |
| [A gateway kill during an exchange could fail both connections](bugs/kill-during-exchange-fails-both.md) | 2027-01-09 | fixed |
| [A second node that returns after its process has written escapes the fence](bugs/late-node-escapes-fence.md) | 2027-01-09 | fixed |
| [Listing the exports read the whole catalog](bugs/list-reads-the-catalog.md) | 2027-01-10 | fixed |
| [A restore needed no `--force` after a server had closed a running writer's connection](bugs/lost-connection-detaches-writer.md) | 2027-01-09 | fixed |
| [One lost TCP flow stalled a gateway or a relay](bugs/lost-flow.md) | 2027-01-09 | fixed |
| [One process's connections to one disk stalled a gateway's other clients](bugs/many-connections-stall-gateway.md) | 2027-01-09 | fixed |
| [More than 256 disconnects from a shared disk later fenced its running VM](bugs/many-disconnects-leave-writers.md) | 2027-01-09 | fixed |
| [Thousands of simultaneous resumptions made no progress](bugs/mass-resumption-never-ends.md) | 2027-01-09 | fixed |
| [A reconnecting source fenced the destination of its migration](bugs/migration-destination-is-fenced.md) | 2027-01-09 | fixed |
| [A migration while the source's gateway was down overwrote an acknowledged write](bugs/migration-without-the-gateway.md) | 2027-01-10 | fixed |
| [The refusal of `disk move` named a relaying node as the client to stop](bugs/move-refusal-names-relay.md) | 2027-01-09 | fixed |
| [Named attachments left files and grants, and an invented id revoked them](bugs/named-attachment-leftovers.md) | 2027-01-10 | fixed |
| [A new network namespace of the gateway ends the need for `--force`](bugs/new-gateway-namespace-needs-no-force.md) | 2027-01-09 | fixed |
| [A node that was added before a VM's next request took the writer's attachment](bugs/new-node-takes-writer-attachment.md) | 2027-01-09 | fixed |
| [A newer reading node failed its process after a reconnection](bugs/newer-reader-fails-writer.md) | 2027-01-09 | fixed |
| [An older gateway never completed a read of a rate-limited past state](bugs/older-gateway-limited-past-state.md) | 2027-01-09 | fixed |
| [An idle QEMU in another network namespace escapes its fence (open after a crash)](bugs/other-network-namespace-escapes-fence.md) | 2027-01-09 | fixed |
| [A short partition disconnected a relay's clients](bugs/partition-closes-relayed-clients.md) | 2027-01-09 | fixed |
| [After a node's pause, a gateway waited for it at the next failure](bugs/pause-inflates-response-time.md) | 2027-01-10 | fixed |
| [The retry timeout expires while a gateway is paused](bugs/paused-gateway-ends-retry-timeout.md) | 2027-01-10 | fixed |
| [A restarted gateway confirmed a closed client](bugs/probe-after-gateway-restart.md) | 2027-01-09 | fixed |
| [A write waited for its client to read an earlier reply](bugs/probe-waits-for-unread-reply.md) | 2027-01-10 | fixed |
| [libnbd failed at its shutdown after another client had connected](bugs/probed-libnbd-fails-at-shutdown.md) | 2027-01-10 | fixed |
| [A client of `NAME:ID` escaped its fence by `disk reconnect`](bugs/qualified-name-escapes-fence.md) | 2027-01-09 | fixed |
| [A returning reader of a deleted image got no reply](bugs/reader-of-deleted-image-waits.md) | 2027-01-09 | fixed |
| [After `disk reconnect`, a deletion under a vhost-user guest needed no `--force`](bugs/reconnect-forgets-the-vhost-writer.md) | 2027-01-10 | fixed |
| [A reconnecting writer got its own fenced attachment](bugs/reconnect-swaps-attachments.md) | 2027-01-09 | fixed |
| [A client that reconnects escapes its fence](bugs/reconnecting-client-escapes-fence.md) | 2027-01-09 | fixed |
| [A full cluster closed a gateway's TCP client instead of refusing its writes](bugs/refusals-use-up-client-probes.md) | 2027-01-09 | fixed |
| [A relayed client that closed with requests outstanding left its disk needing `--force`](bugs/relayed-close-needs-force.md) | 2027-01-09 | fixed |
| [A fenced QEMU overwrote a restore after its host was renamed](bugs/renamed-host-drops-fence.md) | 2027-01-09 | fixed |
| [A gateway stored 192 MiB for each client that read no replies](bugs/replay-buffers-of-stalled-clients.md) | 2027-01-09 | fixed |
| [A cleanly unplugged disk could not be plugged in again until its QEMU exited](bugs/replugged-disk-stays-refused.md) | 2027-01-09 | fixed |
| [A gateway's restart forgets the retry timeout](bugs/restart-forgets-retry-timeout.md) | 2027-01-09 | fixed |
| [A returned source fences its migration's destination after a gateway's restart (open for a queued write)](bugs/restart-prevents-taking-attachment.md) | 2027-01-09 | fixed |
| [A gateway restarted slow requests for ever](bugs/restarted-requests.md) | 2027-01-09 | fixed |
| [A handshake that resumed a retained attachment escaped its fence](bugs/resumed-handshake-escapes-fence.md) | 2027-01-10 | fixed |
| [A cleanly closed disk needed `--force` after a reader had resumed its attachment](bugs/resumption-erases-detachment.md) | 2027-01-09 | fixed |
| [Without etcd, a gateway asked every other node before the owner](bugs/resumption-searched-without-etcd.md) | 2027-01-09 | fixed |
| [Retries amplified an overload](bugs/retries-amplify-an-overload.md) | 2027-01-10 | fixed |
| [A reader that reconnected got another image of the same name](bugs/returning-reader-gets-another-image.md) | 2027-01-09 | fixed |
| [A second node wrote to a new disk of the same name](bugs/second-node-reaches-recreated-disk.md) | 2027-01-09 | fixed |
| [A process's second writer had writes acknowledged and never applied](bugs/second-writer-takes-lower-numbers.md) | 2027-01-09 | fixed |
| [Stalled readers delayed another client's small reads](bugs/stalled-readers-delay-small-reads.md) | 2027-01-09 | fixed |
| [A stalled state directory stopped every VM of a gateway](bugs/stalled-state-directory-stops-gateway.md) | 2027-01-09 | fixed |
| [A write that is stored across a gateway's restart is acknowledged and lost](bugs/stored-write-is-skipped.md) | 2027-01-09 | fixed |
| [A starved server closed connections just after it had accepted them](bugs/timeout-after-accepted-handshake.md) | 2027-01-10 | fixed |
| [Without etcd, a QEMU with two nodes hung after a reconnection](bugs/two-connections-need-etcd.md) | 2027-01-09 | fixed |
| [A gateway unpins the readers of another with the same address](bugs/two-gateways-share-state.md) | 2027-01-09 | fixed |
| [A running VM's disk was deleted or restored without `--force`](bugs/unforced-change-under-writer.md) | 2027-01-09 | fixed |
| [A fenced direct client escaped if it had only read since reconnecting](bugs/unwritten-direct-client-escapes-fence.md) | 2027-01-09 | fixed |
| [After an upgrade, a reconnection failed a writer that had an older node](bugs/upgrade-forgets-which-node-wrote.md) | 2027-01-09 | fixed |
| [A handshake that waits for the cluster escapes its fence](bugs/waiting-handshake-escapes-fence.md) | 2027-01-09 | fixed |
