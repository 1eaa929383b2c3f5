# After an unverified start, a restore by time contained later writes

Date: 2027-01-09. Commit: c01507c. Status: fixed.

**Found by** a model testing [the unverified start](wrong-clock-blocks-start.md), before its release.

**How it showed.** Three of five nodes started, two of them a day behind, and a disk without earlier writes was written. A restore to a time before those writes contained them.

**Cause.** Their timestamps were clamped to the disk's creation time. The check for ambiguity raised its lower bound to that time too, so both bounds included the writes.

**Fix.** A bound before the oldest timestamp denotes the oldest sequence.

A clamped timestamp always equals an earlier reading, so a period covers it if it covers that reading. The period of a stopped process ended at its last write to etcd, before its last readings; it now ends a minute later.

**Test.** `WritesThatAreClampedToTheCreationTimeMakeATimeAmbiguous`.

**Cost.** Those times are refused, and [so are some earlier ones](unverified-start-refuses-earlier-times.md).
