# A returned source fences its migration's destination after a gateway's restart (open)

**Found** by a model testing [the fix for lost writes of a second writer](bug-second-writer-takes-lower-numbers.md), which caused it; 6a6ba3d fails too. A source's older read-only node returned first and was removed, the gateway restarted, and the source wrote. The destination then got `EPERM`, on 6 of 6 disks. No write was lost.

**Cause.** Each start raises the recorded `last_sent_number`. The kept connection has lower numbers, so it may not take the writer's attachment, and writes on its own, newer one.

**Fix.** None was built, and the earlier fix stays, since its bug lost writes. What is left to try is to record a number that neither a start raises nor a detachment clears.

**Test.** `test_returned_source_does_not_fence_the_destination_after_a_gateway_restart`, expected to fail.

**Cost.** None.
