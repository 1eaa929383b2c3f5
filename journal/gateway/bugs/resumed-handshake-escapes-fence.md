# A handshake that resumed a retained attachment escaped its fence

Date: 2027-01-10. Commit: 8f637b3. Status: fixed.

**Found** by a model testing [the fix for waiting handshakes](waiting-handshake-escapes-fence.md). After a crash of the gateway and its keeper, a real QEMU overwrote a forced restore in 2 of 2 runs. With libnbd and 250 disks, up to 54 did so if a sweep fell between a handshake and its session.

**Cause.** Only a handshake without a file kept its group unsettled, and only until the cluster replied. A file counts as retained until its session begins.

**Fix.** Every such handshake holds the token, and a reserved file keeps its group unsettled until its session begins. No disk then escaped in six runs with 250. That model wrote the change.

**Test.** `test_process_whose_handshake_resumes_a_newer_attachment_keeps_its_fence`. The race with the sweep has no test of its own.

**Cost.** None measured.
