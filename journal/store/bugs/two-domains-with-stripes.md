# The guarantees said that five failure domains survive the loss of two, which stripes do not

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing writes. Ten nodes in five racks lost about 40% of their blocks with two racks.

**Cause.** The document. A domain may hold as many fragments as the code has parity, and six fragments in five domains always put three into some two.

**Fix.** The guarantees say that this needs `erasure_coding = false`. A code that covered it would store nearly as much as three copies.

**Test.** `CopiesSurviveAnyTwoOfFiveDomainsAndStripesOnlyOne` stops every domain and every pair.

**Cost.** None.
