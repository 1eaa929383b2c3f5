# A restore to a repeated time included later writes

Date: 2027-01-09. Commit: 3d8b288. Status: fixed.

**Found by** a model testing [the refusal of repeated times](backward-correction-repeats-times.md).

**How it showed.** Cluster time had been an hour ahead, so a disk's later writes were all clamped to one timestamp. `disk log` printed it for the last good write, and `restore-many` to that time restored the bad writes too, with exit code 0.
A time that was noted on the hosts before a backward correction likewise restored a write from after the correction.

**Cause.** For a clock that was ahead, only entries with a later timestamp made a time ambiguous. That is right for the time's second occurrence, but an entry with an earlier or equal timestamp can follow its first.

**Fix.** A time in the period, or in the span that it repeats, is also refused if the disk has an earlier timestamp there, within the error.
Refusing only timestamps that equal their predecessor's would miss a write of the second pass to a disk that had been idle.

**Tests.** `TimestampThatLaterWritesAreClampedToIsRefused`, `FirstOccurrenceOfARepeatedTimeHasNoWriteOfTheSecond`.

**Cost.** A repeated time is now refused for a disk with any write in the repeated span, not only a later one. No format changed.
