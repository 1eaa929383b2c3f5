# A full state directory failed a writer after two crashes

Date: 2027-01-09. Commit: aa15983. Status: fixed.

**Found by** a model testing the change that lets a process keep its attachment.

**Symptom.** The file system of `--state-dir` filled up, and the gateway and its keeper died twice. The VM's writes got `EIO` from then on.

**Cause.** Both gateways added the same gap to the request number of a file that neither could replace. The owner's number then exceeded the second one's bound, which looks like a foreign resumption.

**Fix.** A gateway takes that bound from the host's monotonic clock, which advances faster than any connection's numbers, so it needs no write.

**Rejected.** Removing the file lets the process escape its fence. An overwrite in place can fail on a copy-on-write file system.

**Test.** `test_writer_outlasts_gateways_that_cannot_replace_its_file`.

**Cost.** None known. The numbers reach 2^63 after 18 years of uptime.
