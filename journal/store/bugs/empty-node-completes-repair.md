# A third loss was counted as the first, and the health was `ok`

Date: 2027-01-09. Commit: 95141ef. Status: fixed.

**Found** by a model whose `test_confirmed_empty_store_starts_and_the_health_names_the_damaged_disk` failed in about one run of ten. After a third node had started empty, the health was `ok` for seconds, although blocks were lost.

**Cause.** The repair of the first two losses waited only for the third node. Being empty, it finished its part at once. If it published that before the controller had recorded its own loss, the table saw a completed repair, and restarted `lost_copy_count` at one.

**Fix.** A node whose own loss is unrecorded does not report the repair of earlier losses as complete. It still copies what it has.

**Test.** `ThirdLossIsCountedAlthoughTheControllerIsLate`.

**Cost.** Such a node repeats its part of the repair until the next table, which requires it again anyway.
