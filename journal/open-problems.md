# Open problems

Unfixed bugs and unfinished work. Delete a line when it is fixed.

## Commands

- `disk restore-many` is not atomic if a restore fails after the checks; it prints how to undo. That path has no test.
- DMG and cloop imports have no test. A truncated raw image is detected only by its GPT, MBR or ext4 superblock.
- The certificates of etcd members are not monitored for expiry, though they are issued and renewed with the nodes'.

## Reads

- Cold reads, sequential reads and the boot storm miss their targets; see [direct reads and scans](direct-reads-and-scans.md).

## Writes

## Gateway

## Collection and repair

## Failures

## Stripes

## Gateway

- Its CPU time per write is about half that of af1c1a6, not a third, and large reads cost more than before ([multiplexing](multiplexing.md)).
  Its ticks have been measured only over loopback.
- On a shared disk, a client that abandons a write and continues on a connection that was already open is not protected.
- Without `reconnect-delay`, a running VM sees a new disk size only by migration or through QMP.
- The simulator does not restart gateways; only unit tests and real processes do.

## The acknowledgement path

- A write costs about half of what it did in af1c1a6, not a third; `database` costs four fifths, not half; and one hot disk has not
  reached 80,000 writes/s. [The profile](acknowledgement-path.md#the-distance-to-the-floor) is flat.
- `WriteClassifier` ignores flush and FUA. A client that waits for random writes, with pauses or a varying depth, waits for ticks.
- The first read after a second without reads can wait for one period.
- Ticks were measured only on one host. Clocks that differ by over 0.5 ms should cost shared syncs, and nothing else.

## Scheduling and admission

- A quiet disk's p99 beside a saturating tenant on its server thread is [more than twice](scheduler-and-admission.md) its p99 alone.
  Receiving a tenant's payloads is not scheduled, and a move by the balancer stalls the quiet disk for about 50 ms.
- A large write that is not aligned to 4 KiB is one log entry, which delays its whole stream.
- Reads have no fair queue among disks. A store has one device scheduler for all its directories, and index I/O bypasses it.
