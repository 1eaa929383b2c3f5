# The copy of a skipped disk's entries stayed in one failure domain

Date: 2027-01-09. Commit: ceed71b. Status: fixed.

**Found** by a model testing the core, with domains a, a, a, b, b.

**Symptom.** Domain b was unavailable while a fold copied the entries of a disk that needed a lost block. A minute after b had returned, the status named no domain. The loss of a, and `accept-loss`, then dropped 20 acknowledged writes.

**Cause.** Like any batch, the copy becomes durable in one domain if no other is available or responds. The next fold ends that for other batches, but the copy is never folded while the block is missing, and its repair ignored domains.

**Fix.** The owner remembers that the copy lacked a second domain, reports it in the status, and copies again at the disk's next retry at which two domains are available. A new owner makes its own copy, so nothing is persisted.
Refusing such a copy was rejected: the folds of the stream's other disks would stop for the whole outage.

The entries have since [moved to the store](../../disk/decisions/fold-frees-the-log.md), which spreads them over failure domains. The copy and its test are deleted.

**Cost.** One more copy, at the first retry (they are up to 30 s apart) after the domain returns. While a domain is up but unreachable for the owner, each such attempt pauses the stream's folds for at least 2 s. Not measured.
