# A fold over a very slow link never completes (open)

**Found** by a model testing the commands that wait for a fold. With 12 Mbit/s for all store ports and 32 MiB unfolded, three commands failed after 30 s, and the fold had not ended after 120 s. 6a6ba3d does the same.

**Cause.** Inferred: the fold's queued puts exceed their fixed timeout of 5 s, and the retry sends them again.

**Fix.** None was tried. A window of puts that shrinks after a timeout should do.

**Test.** `FoldCompletesAlthoughItsPutsTakeOverFiveSeconds`, expected to fail. It delays the puts by slow devices, not by a link.

**Cost.** None.
