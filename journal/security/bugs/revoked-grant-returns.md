# A revoked grant returned

Date: 2027-01-09. Commit: bf38d7e. Status: fixed.

**Found by** a model testing field use.

**How it showed.** One etcd member was paused during `client grant`. After `client revoke` had succeeded the member resumed, and the grant existed again.

**Cause.** The grant's transaction was resent to another member. The first copy compared the key with revision zero, which held again after the revocation.

**Fix.** The transaction compares [its change's claim](../../disk/bugs/stale-owner-request.md). `client list` now reads at a current revision.

**Rejected.** A key that each revocation writes and each grant compares misses a grant that lands after `revoke` has found nothing.

**Test.** `ResentGrantDoesNotReturnAfterItsRevocation` in `tests/sim`.

**Cost.** None.
