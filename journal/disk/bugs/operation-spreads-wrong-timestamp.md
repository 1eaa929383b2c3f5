# An operation spread one disk's wrong timestamp to all of its disks

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing restores under wrong clocks.

**Symptom.** One disk of a `restore-many` had a timestamp that was a day ahead. Afterwards no disk of the list could be restored by time for a day.

**Cause.** The shared timestamp was the maximum over all members, without a bound.

**Fix.** It covers only the members within `max_clock_error` of the clock. Any other gets its own, and a lead that makes the times in between ambiguous for it. So a time still selects all restores or none, or is refused.

**Tests.** `WrongTimestampOfOneMemberMakesOnlyItsOwnTimesAmbiguous`. `NoTimeFallsBetweenTheRestoreEntries` had required the spreading of an error of 1 h, and now uses 1 s.

**Cost.** None.
