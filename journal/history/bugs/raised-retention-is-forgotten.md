# A retention that was raised and shortened between two folds was forgotten

Date: 2027-01-09. Commit: f9234da. Status: fixed.

**Found** by a model testing the core.

**Symptom.** With a retention of 30 s, `disk set --retention 30d` and 3 s later `--retention 1s`, the earlier states expired after 30 s instead of 30 d.

**Cause.** Only a new head records a raise, and none was published for an idle disk. The hold of the shortening kept only the state after the last entry.

**Fix.** If the head has not recorded the former retention, the hold covers all earlier states too. A fold before the shortening was rejected, since a full store may have no space for a head.

**Test.** `RetentionChangeTest.RaiseOutlastsAShorteningBeforeTheNextFold`.

**Cost.** In that case the earlier states stay for the former retention from the shortening, rather than from their own time. The format is unchanged.
