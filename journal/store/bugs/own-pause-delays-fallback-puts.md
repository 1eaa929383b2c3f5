# A node counted its own pause as slowness of the store nodes

Date: 2027-01-09. Commit: e4d6784. Status: fixed.

**Found by** a model testing [the fix for slow links](../../disk/bugs/fold-fails-on-slow-link.md), which caused it.

**How it showed.** A node was paused for 35 s during a fold. Seconds later another node's file system stalled, and the first node's next fold took 31 s instead of 1 s, as did the resize that awaited it. With a paused store node it took 10 s.

**Cause.** The pause counted as the latency of every put in flight. Most nodes then counted as slow, so fallback puts waited for up to 30 s.

**Fix.** A put's latency is capped by a count of 500 ms timer ticks, which stop while the process is paused. A pause adds at most 1 s, and a node counts as slow from 2.5 s. The same resize took 0.4 and 0.5 s.

**Rejected.** Ending the slow state at a node's first fast response: over a slow link the first put of a burst can be fast too, and the fallback traffic would return.

**Test.** `PauseOfTheClientDoesNotDelayLaterFallbackPuts`.

**Cost.** One more timer per hedged write request; not measured. If most store nodes were themselves paused, they still count as slow for a minute.
