# `accept-loss` omits the streams that nobody has fenced

Date: 2027-01-10. Commit: 5c2630e. Status: fixed.

**Found by** a model that followed the operations page after three of five nodes had died.

**How it shows.** 30 s after the failure, with all three removed, `accept-loss --yes` ended one of their three streams and succeeded. Collection stayed suspended for the others, and a second command would have waited another 336 s.
A disk of such a stream is not listed either, unless a client has tried to open it, and the procedure begins by stopping the VMs.

**Cause.** Only fenced streams were examined. The controller fences a dead server's stream at its second look, and a pass lasts as long as its recovery of any lost stream.

**Fix.** The listing also fences and examines every stream of a removed server. A removal states that its host is off, and a fence is always safe.

**Test.** `ListsTheStreamOfARemovedServerThatNobodyHasFenced`.
