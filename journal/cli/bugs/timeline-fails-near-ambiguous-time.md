# `disk timeline` failed for an ambiguous time that nobody had given

Date: 2027-01-09. Commit: 3d8b288. Status: fixed.

**Found by** a model testing [the refusal of ambiguous times](../../meta/bugs/clock-error-has-no-bound.md), which introduced it.

**How it showed.** The hosts' clocks stepped by 3 s, and a burst followed. `disk timeline` printed no chart and asked for a sequence, even without arguments or with sequences.

**Cause.** The command refines bursts with ranges of recorded timestamps, and resolves the time 35 s before each burst. Both were checked like an operator's time.

**Fix.** The query for a timeline accepts an ambiguous end, and the command checks the times of its arguments itself. While a restore point is ambiguous, its distance from the burst doubles.
The lowest possible sequence would be closer, but only the text of the error has it.

**Test.** `test_timeline_lists_a_burst_near_an_ambiguous_time`.

**Cost.** Such a restore point can be up to twice as far back as necessary. One more query per given time and per doubling; not measured.
