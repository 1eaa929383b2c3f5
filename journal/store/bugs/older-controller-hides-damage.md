# Under an older controller, a scrub did not name a damaged disk

Date: 2027-01-09. Commit: 469b594. Status: fixed.

**Found by** a model testing [the fix for repeated findings](scrub-repeats-old-damage.md), which caused it.

**Symptom.** A new controller had found damage, and a node of the previous release then became controller. A scrub through a new node failed as incomplete and named no disk, in 4 of 25 scrubs.

**Cause.** The older release preserved the report's unknown field `check_revision`, so its current findings looked older than the request.

**Fix.** Each disk of the report has the revision. The older release rebuilds those, and so omits it. Then 25 of 25 scrubs passed.

**Test.** `FindingsOfAnOlderControllerAreConfirmed`.

**Cost.** A few bytes for each damaged disk in `gc/cycle`.
