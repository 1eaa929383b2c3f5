# A successful response had made-up zeros, or lacked the new export names

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing the HTTP API. etcd paused just after the change. Another model had seen two values of `nbd_uri` for one key.

**Cause.** The renderers ignored failed reads, and a response was sent before it was stored.

**Fix.** A renderer returns a status, and is repeated after a transient error. If the object is gone, the outcome is `unknown` and says that the change was applied. Only the stored response is sent; one of over 512 KiB is stored in parts.

**Test.** `ChangeOutcomeTest.OutageAfterAChangeLeavesNoFieldOfItsResponseEmpty`, `StorageAllowanceTest.ResponseThatExceedsOneValueOfEtcdIsReturnedOnAnyNode`.

**Cost.** Each successful change waits for one more commit of etcd.
