# `replay --from-time` accepted a time within the lead of a floor

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing restores under wrong clocks.

**Symptom.** The replay applied writes from before that time, although `disk restore --time` refused it as ambiguous.

**Cause.** The check of a range's start was a copy that read only the clock errors.

**Fix.** `read_ambiguous_intervals` takes the disk's record, and returns both kinds of interval to both callers.

**Tests.** `TimeWithinTheLeadOfAFloorIsRefused`.

**Cost.** A restore to a time that needs a fold reads the clock errors twice.
