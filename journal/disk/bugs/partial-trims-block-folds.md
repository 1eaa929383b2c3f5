# Unaligned trims stopped folds and expiry on a full cluster

Date: 2027-01-09. Commit: 58d97ac. Status: fixed.

**Found** by a model testing the store.

**Symptom.** After `ENOSPC`, a few thousand zeroings of 512 bytes were acknowledged and never folded. No history of that thread expired any more, so the cluster stayed full.

**Cause.** Every zeroing was admitted while any headroom was left, although each partial block becomes a new block. Expiry was a part of the failing fold.

**Fix.** A zeroing with a partial block is admitted only while the thread's share of the headroom holds its smallest backlog. A fold that the store refuses is repeated with expiry alone.
Refusing all partial zeroings was rejected, since a guest with an unaligned partition could then never trim its way out.

**Tests.** `RefusesPartialTrimsThatCouldNotBeFolded`, `HistoryExpiresBesideAWriteThatCannotBeFolded`.

**Cost.** Unaligned trims get `ENOSPC` earlier than aligned ones.
