# A rare large write takes the log

Date: 2027-01-10. Commit: a05eeecb. Status: current.

**Problem.** The write p99.9 of `mixed` was 83 to 373 ms, against 27 to 115 in de1f7e8. Since then, every write of 1 MiB waits for a [payload stripe](../../disk/decisions/payload-stripes.md), and its connection's later writes wait for it.
Such writes are 0.3% of the load, and 3 to 11% of all writes were sent behind one on 13 machines. A stripe needs a commit of every member's store, which queues behind folds and collection: it took 75 ms at the median there, and a logged write of 512 KiB 20 ms.

| option | |
|---|---|
| Sequence the later writes before the stored one | The gateway's request numbers must be applied in order. |
| Log every write of 1 MiB, except a sequential writer's | A tenant that alternates large and small writes would fill the log, and delay its neighbours. |
| A budget of logged large writes per stream and second | A sequential writer's first writes, which gain nothing, would use it up. |
| **A credit per attachment** | Each small write earns 256 KiB, up to 2 MiB. A large write within the credit takes the log. So at most one write in five is a logged one of 1 MiB, and a writer of only large writes is unaffected. |

The log now compresses writes of up to 1 MiB. Their size already fitted the record, and earlier releases read them.

**Measurement.** One run of `mixed` with 500 disks on eight cores and ext4 switched the rule every second, for 20,000 requests each. The stores were not busy, so this is the stripe's best case. The log did not yet compress these writes.

| | payload stripe | log |
|---|---|---|
| a write of 1 MiB, mean ms | 10.4 | 6.8; 7.7 with compression, in another run |
| the slowest 0.2% of the writes: mean KiB; ms waiting for a stripe | 476; 3.0 | 140; 0 |
| server threads, µs per request | 303 | 311 |
| bytes in the log per written byte | 1.27 | 1.48; 1.37 with compression |

**Cost.** `mixed` writes 0.1 more bytes per client byte to the log, and compressing 1 MiB occupies the server thread for 1.7 ms.
