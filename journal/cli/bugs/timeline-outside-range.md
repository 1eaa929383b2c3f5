# `disk timeline` listed bursts from outside its range

Date: 2027-01-09. Commit: 83a367a. Status: fixed.

**Found** by a model testing history. For a VM that had stopped before the range, the recovery page selected a state 35 s before its last write, which can be encrypted.

**Cause.** Both ends of the range were clamped to the nearest entry. The last bucket could also extend beyond the range.

**Fix.** The range is intersected with the log, and may be empty. A sequence outside the log is refused, and the last bucket ends with the range, to one millisecond.

**Test.** `test_timeline_lists_nothing_from_outside_its_range`.

**Cost.** None.
