# Journal: log

Generated by `scripts/index-journal`.

- [Open problems](open-problems.md)
- [Safety rules: log](safety-rules.md)

## Decisions

| entry | date | status |
|---|---|---|
| [The acknowledgement path: ticks, one thread and compression](decisions/acknowledgement-path.md) | 2027-01-08 | current |
| [Coding the log's large batches](decisions/coded-log.md) | 2027-01-09 | current |
| [Confirming reads with other traffic](decisions/confirming-reads.md) | 2027-01-10 | current |
| [Appends without coroutines](decisions/direct-appends.md) | 2027-01-10 | current |
| [Bounds on bytes in flight that follow the log's latency](decisions/in-flight-bounds.md) | 2027-01-10 | current |
| [Keyed checksums](decisions/keyed-checksums.md) | 2027-01-08 | current |
| [The replicated log](decisions/log.md) | 2027-01-08 | current |
| [A takeover does not wait for the lease](decisions/no-wait-for-the-lease.md) | 2027-01-10 | current |
| [Pairs instead of ticks at low rates](decisions/paired-entries.md) | 2027-01-10 | current |
| [A rare large write takes the log](decisions/rare-large-writes.md) | 2027-01-10 | current |
| [Ticks or latency, and what makes the p99 of `mixed`](decisions/ticks-or-latency.md) | 2027-01-10 | current |
| [Compressing unaligned writes in the log](decisions/unaligned-compression.md) | 2027-01-10 | current |

## Measurements

| entry | date | status |
|---|---|---|
| [Compression, checksums and copies in the log](measurements/cost-per-byte.md) | 2027-01-10 | recorded |
| [The tail of `mixed`, and two changes to the commits that were rejected](measurements/tail-of-mixed.md) | 2027-01-10 | recorded |
| [The work of a tick, and what makes the p99](measurements/work-per-tick.md) | 2027-01-09 | recorded |
| [The cost of a small write](measurements/write-path.md) | 2027-01-08 | recorded |

## Bugs

| entry | date | status |
|---|---|---|
| [The first write of an idle stream waits without etcd and one log node](bugs/idle-stream-write-waits.md) | 2027-01-09 | limit |
| [A takeover waits for one member after two others have restarted](bugs/takeover-waits-after-restarts.md) | 2027-01-09 | limit |
| [Beside a lost node, a takeover or read waits for paused nodes](bugs/takeover-waits-for-paused-node.md) | 2027-01-09 | limit |
| [Three short rollbacks shorten the log unnoticed](bugs/three-short-log-rollbacks.md) | 2027-01-09 | limit |
| [An accepted loss reuses sequence numbers, and does not fence every client](bugs/accepted-loss-reuses-sequences.md) | 2027-01-09 | fixed |
| [Writes never resumed after a store outage had filled the log](bugs/copy-of-skipped-disk-waits-for-log-space.md) | 2027-01-09 | fixed |
| [Listing a new device first abandoned the log](bugs/first-directory-abandons-log.md) | 2027-01-09 | fixed |
| [With full log devices, one large write blocked a takeover](bugs/full-log-device-blocks-takeover.md) | 2027-01-09 | fixed |
| [A gateway took older nodes for unresponsive while it opened many disks](bugs/handshake-backlog-looks-unresponsive.md) | 2027-01-09 | fixed |
| [A log node discarded a batch after a transient read error](bugs/log-discards-batch-after-read-error.md) | 2027-01-09 | fixed |
| [A steady load deletes and recreates log files](bugs/log-files-are-recreated.md) | 2027-01-10 | fixed |
| [A write could have its three copies in one failure domain](bugs/log-write-in-one-failure-domain.md) | 2027-01-09 | fixed |
| [A client that overwrites its last write is taken for a journal](bugs/overwrites-look-like-a-journal.md) | 2027-01-10 | fixed |
| [The reads of recovered payloads stopped the successor's stream](bugs/recovered-payloads-flood-connections.md) | 2027-01-10 | fixed |
| [A former owner served stale reads after a cut-off node was replaced](bugs/replaced-member-counts-as-seal.md) | 2027-01-09 | fixed |
| [Restarts filled the log's device, and the node never started again](bugs/restarts-fill-log-device.md) | 2027-01-09 | fixed |
| [On slow log devices, a burst stopped streams and fenced healthy owners](bugs/slow-devices-stop-streams.md) | 2027-01-10 | fixed |
