# A suspended Python client restored a second time

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the OpenStack drivers.

**Symptom.** The first response was lost, the process was stopped for over an hour, and its retry undid a later write.

**Cause.** The key had expired, and carried no time.

**Fix.** A retry after an unknown outcome states when the request was first sent, and a node refuses it from 50 minutes on. A check in the client was rejected: the clocks of a paused VM need not advance.

**Tests.** `test_retry_after_the_keys_lifetime_applies_nothing`.

**Cost.** The time is the client's. A clock that is over 50 minutes behind gets `unknown` for each such retry, and one that is ahead by over 10 minutes leaves a gap.
