# `disk info` printed the URI of another disk

Date: 2027-01-09. Commit: 74ef201. Status: fixed.

**Found** by a model testing the operator's tools. For a deleted `NAME:ID`, `nbd_uri` opened the live disk of that name, for writing.

**Cause.** The URI had only the name.

**Fix.** The URI of a deleted disk is `NAME:ID@LAST_SEQUENCE`.

**Test.** `test_uri_of_a_deleted_disk_opens_its_last_state`.

**Cost.** None.
