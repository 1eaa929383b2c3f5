# A failed CI run did not name its test

Date: 2027-01-10. Commit: b511932. Status: fixed.

**Problem.** CI failed on b511932, which had passed it minutes before. Only the end of its output was kept, and that showed passing unit tests: the cluster suite runs beside them, and
its output came first. Exit status 1 proved that pytest had failed, since ctest exits with 8. `run_concurrently` now repeats the end of a failed step last, and keeps its output outside the checkout.

**The search.** On b511932 and its next few commits, one full CI, three runs of the cluster suite and four of its gateway, fencing and memory tests passed, most at a load of over 100.
Later runs found three tests that fail by chance. None is proved to be the one:

| test | rate | cause |
|---|---|---|
| `test_gateway_stores_few_requests_of_clients_that_read_no_replies` | 2 in about 55 | [A probe waited for an unread reply.](../../gateway/bugs/probe-waits-for-unread-reply.md) The failed CI's suite took 100 s longer than usual, which fits this test's timeout of 240 s and its position. |
| `test_gateway_does_not_resend_over_newer_writer` | 5 in 61, under load | The gateway could resume at the new owner before the test wrote. The test now pauses the gateway. |
| `test_concurrent_removals_leave_a_copy_of_everything` | 3 in 25, under load | One removal can make the three others fail safely. The test now repeats them. |

**A test that could hang CI.** `test_each_signal_cancels_a_restore_many_that_cannot_commit` killed three of five nodes. Since the metadata journal, no operation begins then, and after the test's timeout
`Popen` waited for the command without one. The test now lacks a third store node instead, and kills its command on a failure.

**Compile time,** which limits how often all this can run, is 45 to 65% front end. A precompiled header of the libraries saved 5 to 20% on three files, and mimalloc in the compiler 4% more. Neither was adopted.
