# The Python client raised a final error for a restore that it had applied

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the OpenStack drivers.

**Symptom.** The first response was lost, and the token expired before the retry.

**Cause.** The client took the retry's 401, and any error of a poll, for the change's result.

**Fix.** After an attempt with an unknown outcome, or a 202, those are `UnavailableError`.

**Tests.** `test_token_that_ends_after_a_change_has_begun_gives_no_final_error`.

**Cost.** None.
