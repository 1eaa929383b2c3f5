# The test of a failed device was unstable

Date: 2027-01-09. Commit: 6242a93. Status: fixed.

**Found** by models that ran `test_failed_device_takes_only_its_own_data_out_of_service` beside other tests, and by reading it.

**Cause.** A process that creates a mount namespace copies the test's mount, and the copy keeps the failed file system alive after the test has mounted it again.
The test also requires that every pack of the intact device stays, which a compaction after an automatic cycle would break.

**Fix.** The device tests mount in a private mount namespace, and this one turns automatic collection off. Its assertions are unchanged.

**Test.** The test itself.

**Cost.** None to the product.
