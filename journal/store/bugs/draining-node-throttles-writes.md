# A drain beside a down node throttled the writes of an empty cluster

Date: 2027-01-09. Commit: d4478bc. Status: fixed.

**Found** by a model reviewing the fixes for full clusters. [The estimate per node](large-node-hides-full-nodes.md) caused it, and no release has it.

**Symptom.** With two of five nodes draining and one down, or one draining and two down, writes fell from 40 to 1.5 MiB/s.

**Cause.** A draining node counted as having no headroom, and every node is capped at the third largest. The bound on unfolded data fell to its minimum, although the draining node took the third copy.

**Fix.** A draining node counts as zero only while three other nodes are writable and not draining. Keeping the samples of down nodes was rejected, since puts cannot use their space.

**Tests.** `DrainingNodeThatTakesTheThirdCopyKeepsItsHeadroom`.

**Cost.** Each response of a draining node scans the members. Not measured.
