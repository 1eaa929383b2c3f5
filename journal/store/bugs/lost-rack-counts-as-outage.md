# The loss of one rack stopped expiry

Date: 2027-01-09. Commit: bb32a89. Status: fixed.

**Found by** a model testing [the fix for long outages](outage-ends-at-lost-after.md), which caused it.

**How it showed.** The three nodes of one rack stopped in turn under writes, or died in a full cluster. Once they were lost, the health was `unavailable` although every byte was readable. Nothing expired, so the full cluster stayed full.

**Cause.** Fallback nodes hold a partition too, so one rack can have three of its holders. The status took those for all its copies.

**Fix.** Lost holders do not make a partition unreadable if they and its unusable sources share one failure domain, and an owner is outside it.

**Test.** `FallbackHoldersOfOneLostDomainDoNotCount` in `tests/store`.

**Cost.** If that rack had all copies of some object, which the status reports beforehand as depending on one failure domain, its loss does not stop expiry.
The rule does not apply if a lost node of another domain also holds the partition; see [ended outages](ended-outage-stops-expiry.md).
