# A fenced direct client escaped if it had never written

Date: 2027-01-09. Commit: e6769ae. Status: fixed.

**Found by** a model reading the code, and reproduced on real processes.

**Symptom.** A client without a gateway read a disk, and a restore in place fenced it. After its node's failure it reconnected and overwrote the restored state.

**Cause.** The restore listed only direct connections that had written, or [might have](unwritten-direct-client-escapes-fence.md). A guest that has only read has cached the former state too.

**Fix.** A restore or replay lists every open direct connection, writers first.

**Test.** `test_fenced_direct_client_that_has_never_written_stays_fenced`.

**Cost.** If a reader's fenced connection is lost instead of closed, new direct clients cannot write until another restore or a gateway's write. No format changed.
