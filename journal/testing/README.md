# Journal: testing

Generated by `scripts/index-journal`.

- [Open problems](open-problems.md)
- [Safety rules: rules that have no switch](safety-rules.md)

## Decisions

| entry | date | status |
|---|---|---|
| [Design review and continuous integration](decisions/design-review.md) | 2027-01-08 | current |
| [One library per directory](decisions/libraries-without-cycles.md) | 2027-01-10 | current |
| [A shorter CI run](decisions/overlapping-ci.md) | 2027-01-10 | current |
| [The fault run on separate machines, rebuilt](decisions/separate-machine-fault-run.md) | 2027-01-09 | current |
| [The simulator, the history checker and what they found](decisions/simulator.md) | 2027-01-08 | current |

## Measurements

| entry | date | status |
|---|---|---|
| [An independent check of attachments and floors](measurements/check-of-attachments.md) | 2027-01-10 | recorded |
| [Checks of 75a316b](measurements/checks-of-75a316b.md) | 2027-01-10 | recorded |
| [Checks of 8f637b3](measurements/checks-of-8f637b3.md) | 2027-01-10 | recorded |
| [Three failures of the fault run with stripes](measurements/fault-runs-with-stripes.md) | 2027-01-09 | recorded |
| [Faults on real machines](measurements/faults-on-real-machines.md) | 2027-01-08 | recorded |
| [Independent check of the write path, the fold and collection after the speed work](measurements/independent-check-after-the-speed-work.md) | 2027-01-10 | recorded |
| [Independent check of cafd775](measurements/independent-check-of-cafd775.md) | 2027-01-10 | recorded |
| [Independent check of devices, compression, vhost-user, a full cluster and the upgrade](measurements/independent-check-of-devices-and-full-clusters.md) | 2027-01-10 | recorded |
| [Independent check of payload stripes, read confirmation and etcd's recovery](measurements/independent-check-of-stripes-and-recovery.md) | 2027-01-10 | recorded |
| [Independent check of cluster version 2](measurements/independent-check-version-2.md) | 2027-01-08 | recorded |
| [Independent check of cluster version 3](measurements/independent-check-version-3.md) | 2027-01-10 | recorded |
| [An independent test of the backup, forced recoveries and vhost-user](measurements/independent-test-of-backup-and-vhost-user.md) | 2027-01-10 | recorded |
| [An independent test of the forced recovery, and a review of the changed tests](measurements/independent-test-of-forced-recovery-and-changed-tests.md) | 2027-01-10 | recorded |
| [An independent test of operations, the rollback check and accepted losses](measurements/independent-test-of-operations.md) | 2027-01-10 | recorded |
| [An independent test of payload stripes, drop lists and erasure](measurements/independent-test-of-payload-stripes.md) | 2027-01-10 | recorded |
| [An independent test of the HTTP API, the recovery of etcd and dirty bitmaps](measurements/independent-test-of-the-api-and-recovery.md) | 2027-01-10 | recorded |
| [An independent test of the redundancy ledger and durable offsets](measurements/independent-test-of-the-store.md) | 2027-01-10 | recorded |
| [Independent tests of the fixes since c9a4ca6](measurements/independent-tests-of-the-fixes-since-c9a4ca6.md) | 2027-01-10 | recorded |
| [A newcomer follows the procedures, and an operator tries the last changes](measurements/newcomer-and-operator-runs.md) | 2027-01-10 | recorded |
| [Repeating the runs that had failed](measurements/repeated-fault-runs.md) | 2027-01-09 | recorded |
| [Repeated runs of the suite, and a review of the changed tests](measurements/repeated-runs-and-changed-tests.md) | 2027-01-10 | recorded |
| [A review of the tests changed since c9a4ca6](measurements/review-of-tests-changed-since-c9a4ca6.md) | 2027-01-10 | recorded |
| [A review of the TLS records and of the changed tests](measurements/review-of-tls-records-and-changed-tests.md) | 2027-01-10 | recorded |
| [A review of usage, the history quota and the changed tests](measurements/review-of-usage-and-changed-tests.md) | 2027-01-10 | recorded |
| [The scheduled run with a stall limit](measurements/stall-limit.md) | 2027-01-10 | recorded |
| [Stalls in two fault runs](measurements/stalls-in-fault-runs.md) | 2027-01-09 | recorded |
| [A tenant retests the history quota and the errors of a full cluster](measurements/tenant-retest-of-two-fixes.md) | 2027-01-10 | recorded |
| [Three independent tests of c9a4ca6](measurements/three-independent-tests-of-c9a4ca6.md) | 2027-01-10 | recorded |
| [Independent check](measurements/independent-check.md) | 2027-01-08 | superseded |

## Bugs

| entry | date | status |
|---|---|---|
| [The soak's limits had been raised, and stripes exceed even those](bugs/soak-limits.md) | 2027-01-09 | open |
| [A failed CI run did not name its test](bugs/ci-failure-without-a-name.md) | 2027-01-10 | fixed |
| [The test of concurrent removals expected two to succeed at once](bugs/concurrent-removals-expect-two.md) | 2027-01-10 | fixed |
| [A test waited for an etcd leader that it had removed](bugs/etcdctl-waits-for-removed-leader.md) | 2027-01-09 | fixed |
| [The fault run passed with stalls of 108 s](bugs/fault-run-ignores-stalls.md) | 2027-01-09 | fixed |
| [A test assumed that the log fills a pipe](bugs/pipe-was-not-full.md) | 2027-01-10 | fixed |
| [Two rule tests passed without their rules](bugs/rule-tests-passed-without-their-rules.md) | 2027-01-10 | fixed |
| [The simulation's liveness phase ignored the advice of a refusal](bugs/simulated-operator-ignores-refusal.md) | 2027-01-09 | fixed |
| [The simulated loss of etcd kept a node off that its recovery needed](bugs/simulated-recovery-keeps-its-host-off.md) | 2027-01-10 | fixed |
| [A history of the scheduled fault run ended `undecided`](bugs/undecided-history.md) | 2027-01-09 | fixed |
| [The test of a failed device was unstable](bugs/unstable-failed-device-test.md) | 2027-01-09 | fixed |
| [The fault run could not upgrade from 0.2.0](bugs/upgrade-run-assumes-version-1.md) | 2027-01-09 | fixed |
| [`LocatorThatIsPutDuringItsCheckIsKept` had been weakened](bugs/weakened-test-of-locator-check.md) | 2027-01-09 | fixed |
| [`GcRestartTest` had been weakened](bugs/weakened-test-of-restarts.md) | 2027-01-09 | fixed |
