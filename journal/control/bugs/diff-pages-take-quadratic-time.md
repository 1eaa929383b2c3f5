# The API listed a diff in quadratic time

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing overload. Each of 1,200 pages of 100 extents cost 63 to 85 ms of CPU time.

**Cause.** Every page compared up to 262,144 blocks, and discarded all but its extents.

**Fix.** A node keeps the rest for a minute. Comparing fewer blocks would not have helped, since each page would still load both maps and replay the entries between them.

**Test.** `DiffCacheTest`, and `RequestTest.EveryListHasPages` for the results.

**Cost.** Up to 64 MiB per node.
