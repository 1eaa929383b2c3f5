# The recovery page chose the state before a harmless burst

Date: 2027-01-10. Commit: 911aafb. Status: fixed.

**Found by** a model that followed the page with a real PostgreSQL guest. The first burst was a harmless 112 KiB, so the commands chose sequence 0, before the database existed.

**Cause.** The timeline lists every burst of 64 KiB, so that it misses no attack. The page took the first.

**Fix.** The page takes the first burst that has a tenth of the largest one's size, fails if there is none, and rewinds only after the reader has inspected that state.
The largest burst was rejected, because an attack with pauses is several bursts, and the state before the largest can be partly encrypted. No rule is always right, since an archive looks the same, so the page says how to correct the choice.

**Test.** `test_commands_of_the_recovery_page_recover_an_encrypted_disk` now begins with such a burst.
