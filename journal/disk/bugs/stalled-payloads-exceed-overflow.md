# Disks that stalled one after another still filled the buffer pool

Date: 2027-01-10. Commit: 3ff248bc. Status: open.

**Found by** the model that built [the overflow](stalled-writes-hold-payload-pool.md) (KI-129).

**Cause.** A disk can stall after its payloads have arrived. Any number of disks can do so in turn, so no bound on memory holds them all.

**Fix.** Once the overflow is full and others wait, the server closes the connections of gateways that hold further stalled payloads. The gateway has a copy, resumes, and its writes then wait before their payload is read.

**Test.** `GatewayResendsTheWritesThatExceedTheOverflow`.

**Cost.** One resumption per such connection.

**Still open** for clients without a gateway, which would take a closed connection for an I/O error.
