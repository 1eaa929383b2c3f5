# A put fails only when it makes no progress

Date: 2027-01-10. Commit: 5f85443. Status: current.

**Problem.** The timeout of a put [grew with past latencies](../../disk/bugs/fold-fails-on-slow-link.md). So the first puts over a slow link [failed](../../control/bugs/command-fails-before-put-timeouts-have-grown.md),
and a partition [counted as slowness](../bugs/partition-delays-fallback-puts.md) for a minute. A fold that was longer than the interval of collection [never completed](../../gc/bugs/cycle-fails-slow-fold.md).

**Design.** Nothing is remembered between puts.

- A hedged write has no timeout of its own. After 1 s without a response it pings, and the connection fails if it then receives no frame for 5 s.
- Pings queue behind large requests, so the receiver sends a frame for each second in which a body grows. TCP's acknowledgements would not do, since a paused process sends them too.
  Callers of every release ignore a frame of an unknown call, so this needs no cluster version.
- A write fails once its node has completed no earlier write for 60 s. Before an operation completes, a slow device looks like a stalled one.
- A late write goes to a fallback node once it has taken twice as long as the concurrent writes of most nodes. A slow link delays all of them, and a stalled node only its own.
- A fold whose objects a cycle has swept is repeated with half its cut, up to ten attempts before its commands fail. The limit doubles with each fold that meets no cycle.

This deletes the growing timeout, its lifetime, and the timer that told a pause of the process from latency.

**Rejected.** Counting a node as slow whenever it has a late write: under a load at which most nodes are a little late, a stalled one would never be replaced.

**Cost.** If too many devices stall, a put fails after 60 s instead of 10 s. A guest's large write therefore gives up its put after 3 s, and goes through the log.
A node of the previous release reports no progress, so during an upgrade a connection whose queue exceeds 5 s fails. The simulator has no bandwidth.

**A real link** of 3 Mbit/s for all store ports of five nodes, with TLS and 8 MiB unfolded, ran once per row. **The export that awaited the fold failed in each.**

| build | queue | result |
|---|---|---|
| this | 1,000 packets, 4 s | Bodies stalled for 10 s, store ports counted as blocked, and the fold failed. |
| this | 50 packets | A read of the export timed out after 103 s. Two writes of 2 MiB then took 6 s. |
| de1f7e8 | 50 packets | The same timeout after 103 s. Those writes took 48 s. |
