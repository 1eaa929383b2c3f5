# `disk log --from-time` omitted writes after an ambiguous time

Date: 2027-01-09. Commit: 3d8b288. Status: fixed.

**Found by** a model testing [the unverified start](wrong-clock-blocks-start.md).

**How it showed.** Three nodes started, two of them a day behind. The log since a time before eight writes listed the last four, with exit code 0, although `disk restore` refused that time.

**Cause.** Only a replay checked the start of its range. The first four writes were clamped to an earlier timestamp.

**Fix.** The log and the timeline refuse an ambiguous start too. A log that starts at the oldest entry omits nothing, and is not refused.

**Tests.** `LogFromAnAmbiguousTimeIsRefused`, `test_timeline_lists_a_burst_near_an_ambiguous_time`.

**Cost.** One more read from etcd for a range that starts at a time; not measured.
