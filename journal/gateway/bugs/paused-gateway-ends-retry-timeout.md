# The retry timeout expires while a gateway is paused

Date: 2027-01-10. Commit: 8f637b3. Status: fixed.

**Found** by a model testing [that timeout](new-node-takes-writer-attachment.md). After a crash of the gateway and its keeper, a QEMU added a read-only node, and removed it while the next gateway was paused for over 20 s. It then overwrote a forced restore, in 2 of 2 runs.

**Cause.** QEMU's attempt waits in the listener's backlog. The gateway resumes, reads the added node's disconnect first, and finds the deadline passed.

**Fix.** None was built. What is left to try is to restart the timeout after each stall of the event loop.

**Test.** `test_process_that_connects_to_a_paused_gateway_keeps_its_fence`, expected to fail.

**Cost.** None.

**Fixed** by [attachments](../decisions/attachments.md). The retry timeout is deleted, and a lost session is permanent. Test: `test_fenced_origin_is_refused_across_gateways_until_it_is_unblocked`.
