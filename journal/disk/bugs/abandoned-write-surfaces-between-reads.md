# A killed VM's write surfaced between two reads of its successor

Date: 2027-01-09. Commit: 1f59eef. Status: fixed.

**Found by** a model testing the gateway.

**Symptom.** A hypervisor was cut off with one write in flight, and its VM was killed. The VM started elsewhere and read the block. The partition healed, and a second read returned the old VM's write.

**Cause.** Only a write fences, and the owner applied the retransmitted request before it saw the close behind it. Only shared disks had the
[liveness probe](../../gateway/decisions/attachments-and-grants.md#a-stale-write-to-a-shared-disk), and only after a newer writer.

**Fix.** On every disk, the first write after a newer attachment has opened needs the probe. A new attachment waits for the probes that are running, for at most 1 s, and
until the entries before it are visible. So only a client that is still connected changes what it reads.

**Not covered.** A connection that was already open, and only reads, can see the write appear. It is then concurrent with those reads, as NBD allows. Covering that would take a probe after every read by another client.

**Tests.** `AbandonedWriteIsNotAppliedBetweenTwoReadsOfASuccessor`, `NewAttachmentReadsEveryWriteThatWasSequencedBeforeIt`, `WriterContinuesWhileOtherConnectionsKeepOpening`.

**Cost.** After another connection opens, and after a change of owner, a client's next write waits for its earlier ones and for one probe: a round trip to a gateway with a Unix socket, and up to
40 ms over TCP. With structured replies, a write over TCP is answered by a chunk. Not measured.
