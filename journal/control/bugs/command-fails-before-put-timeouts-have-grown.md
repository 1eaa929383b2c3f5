# A command fails over a very slow link although its fold later completes

Date: 2027-01-09. Commit: 1764120. Status: fixed.

**Found by** a model testing [the fix for slow links](../../disk/bugs/fold-fails-on-slow-link.md).

**How it shows.** With 3 Mbit/s for all store ports and 8 MiB unfolded, a clone fails after 30 s with "cannot fold", and the fold ends after about 135 s. The status then asks for store nodes to return, although all are running. Nothing is lost.

**Cause.** The timeout of puts starts at 5 s and doubles. The fold's first attempt fails at 10 s per put, and the next has stored no block by the command's deadline. To the owner this looks like stalled devices.

**Not tried.** A timeout of 60 s after the first expiry would also delay the error for stalled devices, and the fallback puts after a pause of most nodes. A fix needs a sign of progress within a request, such as the bytes that its connection has sent.

**Fix.** A put [fails only without progress](../../store/decisions/deadlines-on-progress.md).

**Test.** `CommandOutlastsAFoldWhoseFirstPutsTimeOut`. It delays the puts by slow devices, not by a link.
