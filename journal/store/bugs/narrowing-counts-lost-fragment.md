# Narrowing counted a lost fragment as freed space

Date: 2027-01-09. Commit: d4478bc. Status: fixed.

**Found** by a model reviewing the fixes for full clusters.

**Symptom.** Five nodes with stripes were three quarters full and had 22% of garbage when one was lost. The others used up their reserves, trims got `ENOSPC`, and the node's return did not always help.

**Cause.** Compaction may use the reserves if it frees space, and it counted the stripe's full width as freed. So 3+2 to 2+2 seemed to free space from 19% of garbage, while four fragments do so only from 33%.

**Fix.** Only the fragments that were found on members that are not draining count. The selection of victims is unchanged: it takes a stripe that needs narrowing whatever it frees.

**Tests.** `NarrowingDoesNotCountALostFragmentAsFreedSpace`.

**Cost.** While a node is full, such stripes keep one parity fragment fewer, and each cycle reads them before it refuses the copy. Not measured.
