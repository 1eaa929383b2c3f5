# A handshake that times out hides its cause

Date: 2027-01-10. Commit: 706aca0. Status: fixed.

**Found by** a model that opened a disk whose latest history page was lost with three nodes.

**How it shows.** After 60 s, a client without a gateway got "export=e is unavailable after 60000 ms: timed out after 29763 ms". No message named the missing object.

**Cause.** The server reports its last attempt's error, and the deadline ends that attempt whenever attempts are slow.

**Fix.** An attempt that the deadline has ended does not replace the error of an earlier one. The operations page had promised `EIO` and the rest of the disk, and now says that such a disk cannot be opened. Its snapshots and earlier states were exported.

**Test.** `HandshakeThatTimesOutNamesTheErrorOfItsLastCompleteAttempt`.
