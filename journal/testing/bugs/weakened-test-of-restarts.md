# `GcRestartTest` had been weakened

Date: 2027-01-09. Commit: 9a4d156. Status: fixed.

**Found** by a model reading the history of the tests.

**Symptom.** Commit 2e7017b raised the limit on stored bytes from 1.5 to 2 times those of an undisturbed cycle, and 1da7ef9 compared the minima of the two halves of the run instead of their peaks. Neither said so.

**Fix.** Both criteria are back, beside the later one. The system needed no change: with seeds 1 to 20, the highest ratios were 1.47 for the first (limit 1.5) and 1.19 for the second (limit 1.25).
Which commit since then made them hold was not looked for.

**What remains.** The test runs seeds 1 and 2. Its time limit, twice the undisturbed cycle, was never changed, but seed 15 exceeded it with 2.02; the next was 1.93. No document promises that factor, and the cause was not examined.
