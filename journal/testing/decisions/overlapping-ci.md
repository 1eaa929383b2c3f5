# A shorter CI run

Date: 2027-01-10. Commit: 200239e. Status: current.

**Problem.** A run took 26 minutes on 32 cores. Its stages ran in series, and the longest, the cluster suite, kept a quarter of the cores busy.

| change | effect | decision |
|---|---|---|
| cache clang-tidy's verdict by the hash of the command and of every included file | 5 s for a tree that has passed, against over two CPU hours | Adopted. `clang-scan-deps` lists the files, so no build is needed first. |
| run the builds, the other suites and clang-tidy beside the cluster suite, at nice 19 | they fill its idle cores | Adopted. `SCHED_IDLE` was not used, since a starved simulator test would reach its limit of real time. |
| 16 workers instead of 8, with the groups of tests first | | Adopted. |
| a network namespace per test | would remove the limit of 15 port ranges | Not adopted. It needs privileges that a container lacks, and the guest test needs the package mirror. Eleven more ranges below the ephemeral ports do the same. |
| a precompiled header | `fold_pipeline.cc`: 6.0 against 7.0 s | Rejected. Its paths differ per checkout, so a second checkout had 0 of 212 cache hits, and CI runs in a fresh clone. |
| `-O0` or `-O1` for tests | 7.4 or 10.8 against 10.6 s; parsing alone takes 5.2 | Rejected. |

No assertion, seed or limit changed.

**Result.** On f0c25e1, with about 60% of the files uncached and other tests running on the machine, a run took 17.5 minutes. The cluster suite took 4.8 of them, clang-tidy 12 and the sanitizer's tests 5.
The suite is shorter also because the tests that outlasted the gateway's 20 s timer went with that timer. A run without any cached result has not been timed.
