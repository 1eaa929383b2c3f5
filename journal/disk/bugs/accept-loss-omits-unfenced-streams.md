# `accept-loss` omits the streams that nobody has fenced

Date: 2027-01-10. Commit: 5c2630e. Status: fixed.

**Found by** a model that followed the operations page after three of five nodes had died.

**How it shows.** 30 s after the failure, with all three removed, `accept-loss --yes` ended one of their three streams and succeeded. Collection stayed suspended for the others, and a second command would have waited another 336 s.
A disk of such a stream is not listed either, unless a client has tried to open it, and the procedure begins by stopping the VMs.

**Cause.** Only fenced streams were examined. The controller fences a dead server's stream at its second look, and a pass lasts as long as its recovery of any lost stream.

**Fix.** The listing also fences and examines every stream that has lost a segment, and whose server is removed or denies it. A server that may be alive is left alone, since it can still fold the entries from memory.
The first attempt covered only removed servers. After a power outage that three nodes did not survive, the former streams of the two that had restarted then still suspended collection.

**Tests.** `ListsTheStreamOfARemovedServerThatNobodyHasFenced`, `ListsTheStreamsOfRestartedServersThatNobodyHasFenced`, `ListingDoesNotFenceALiveWriterThatCanStillFold`.
