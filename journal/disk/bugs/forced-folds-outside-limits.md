# A client of a rate-limited disk forced folds without limit

Date: 2027-01-09. Commit: 229a9fe. Status: fixed.

**Found by** a model reading the code of past states, and confirmed on the real system.

**How it showed.** A client of a disk limited to 50 IOPS wrote, and asked for `NBD_OPT_INFO` of `NAME@now` on eight connections, 60 to 75 times a second in all.
Another disk on that server thread completed a third fewer writes, on a loaded machine.

**Cause.** Resolving a point that is not folded yet has the owner fold its whole stream, and the handshake is outside the disk's limits.

**Fix.** The owner starts a requested fold of a limited disk at most once a second. Requests that wait share it, and that client now gets eight replies a second. Pacing on the requesting node was rejected, since a client can use every node.

**Test.** `ClientsOfALimitedDiskForceOneFoldASecond` in `tests/disk`.

**Cost.** On a limited disk, an opening, clone or query of its latest writes waits up to a second after the previous one.
