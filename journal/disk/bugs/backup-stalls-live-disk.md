# A backup stalled the running VM of a rate-limited disk

Date: 2027-01-09. Commit: 7f268cd. Status: fixed.

**Found by** a model testing the clients.

**How it showed.** `nbdcopy --request-size=32M` read a past state of a disk limited to 4 MiB/s through the gateway of that disk's VM. The VM's 512 KiB reads, and the writes behind them, took 23 s.

**Cause.** A disk's past states shared its buffer quota. In a gateway a read holds the quota while it waits for the node's limit, which past states had just gained.

**Fix.** A disk's read-only exports have a quota of their own.

**Test.** `WaitingReadsOfAPastStateDoNotDelayItsLiveDisk` in `tests/nbd`.

**Cost.** A disk can hold 64 MiB more of a gateway's memory, or of a server thread's pool.
