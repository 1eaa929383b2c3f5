# The recovery page rewound a second disk too far

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model that followed the documents as an operator. The data disk lost 50 writes that were 40 s older than the attack.

**Cause.** The page took the time of the system disk's last good write, however long that disk had been idle.

**Fix.** It takes 35 s before the burst. Step 1 also raises the retention of every disk.

**Test.** `test_commands_of_the_recovery_page_recover_an_encrypted_disk` now writes the data disk last.

**Cost.** None.
