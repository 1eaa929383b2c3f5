# A long log or export failed after a collection or a crash

Date: 2027-01-09. Commit: 83a367a. Status: fixed.

**Found** by two models. `disk log | less` failed with "no store node has hash" after a cycle, and an export failed for good if its state expired and one of its nodes crashed.

**Cause.** A cursor named a head that nothing pinned. An export closed all its connections after one had failed, which withdrew all its pins.

**Fix.** A cursor also has `NAME:ID`, and a page whose objects are gone is read again from the current head. An export of more than one window keeps four connections, and closes only those that fail.
A resumable attachment, as the gateway has, would also survive the restart of all four, but an interrupted export would leave its pin behind.

**Test.** `test_log_continues_after_its_head_has_been_collected` and `test_export_survives_a_crash_of_its_servers_after_its_state_has_gone`.

**Cost.** One optional field. An export waits up to 10 s for an unresponsive node once per attempt.
