# A gateway took older nodes for unresponsive while it opened many disks

Date: 2027-01-09. Commit: b08d877. Status: fixed.

**Found by** `bench/fault_run --upgrade-from` af1c1a6 `--erasure-coding --rate 200 --seconds 90 --seed 453631869`, which a model ran.

**How it showed.** Disks stalled for 16 to 42 s, starting while their owner ran af1c1a6. A trace showed a restarted gateway failing 100 resumptions at once with "does not respond",
after 250 ms, on one running node after the other. Some gateway processes resumed almost no disk.

**Cause.** A node of that release cannot multiplex, so each disk needs its own TLS handshake, of which 16 run at a time. The ping that tests the node waited behind them,
and a completed handshake did not count as a response. The timeout then discarded all handshakes, and the next node got the same burst.

**Fix.** Such a handshake counts as a response, and an attempt that has met a backlog of handshakes has four times its timeout.
Letting the ping pass the queue would not suffice: the 16 running handshakes delay it too.

**Tests.** `QueuedHandshakesDoNotMakeTheServerUnresponsive`, in which 16 of 100 succeeded without the fix, and `PausedServerFailsThemInAboutASecond`.

**Cost.** If an older node is paused while a gateway opens 16 or more disks on it, those go on to another node after 1 s instead of 250 ms.

[The runs](../../testing/measurements/stalls-in-fault-runs.md) before and after.
