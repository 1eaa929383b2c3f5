# The canonical name of a past state denoted another disk

Date: 2027-01-09. Commit: 83a367a. Status: fixed.

**Found** by a model testing clients: `NBD_INFO_NAME` of `vm:OLD_ID@1` was `vm@1`, which had a newer disk's bytes.

**Cause.** The name was built from the record, without the id.

**Fix.** It is built from the requested name. That of a deleted image also keeps its point, without which it opens nothing.

**Test.** `test_canonical_name_of_a_past_state_denotes_the_same_disk`.

**Cost.** None.
