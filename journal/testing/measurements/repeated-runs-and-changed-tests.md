# Repeated runs of the suite, and a review of the changed tests

Date: 2027-01-10. Commit: aad86081. Status: recorded.

One test had failed in CI after passing in every local run. A model then searched for others that depend on timing or on their seed, and reviewed the tests that others had changed.
All runs used release builds on a 32-core VM at load averages of 50 to 370. A race that needs an idle machine can therefore have been missed.

## Tests with real threads, sockets and processes

| tests | commit | runs | failures |
|---|---|---|---|
| the runtime, TLS, libnbd, vhost-user and the node's death tests | 8cbda575 | 110 at the lowest priority on all cores, and 132 together on one core | 1 |
| `EtcdStoreTest` | 8cbda575 | 28 and 33 | 0 |
| the `cluster` suite without packaging, guests and upgrades | 8cbda575 | 1 | 0 of 629 |
| the same with upgrades from de1f7e8 | 78720574 | 1 | 1 of 639 |
| the same with guests | 996c3968 | 1 | 2 of 645 |

| test | cause | fix |
|---|---|---|
| `test_guest_outlasts_restarts_during_and_after_its_pause` | The product. If the keeper replied before the new gateway first read from it, `KeeperClient`'s constructor passed on the paused VM's connection. The vhost-user server did not exist yet, so the connection was closed, and the guest hung. | The client suspends before its first read. The test gives the keeper a real-time priority on the gateway's processor, which reproduced it in both tries. |
| `test_commands_of_the_recovery_page_recover_an_encrypted_disk` | The test. SeaBIOS flushes its console at a timer interrupt, which split the boot sector's message in 2 of 200 boots. | The boot sector disables interrupts: 0 of 200. |
| `test_each_write_is_applied_once_across_crashes` | The test. Its hypervisor connected between a gateway's removal of the old socket and its creation of the new one, and did not retry after `ENOENT`. | It retries, as QEMU does. |
| `TlsTest.RoleLimitsTheMethodsThatAPeerMayCall` | The test. Its event loop did not run for 4.9 s, and the call failed with `UNAVAILABLE`, presumably by the handshake's timeout of 5 s. | That timeout is a minute, as the call's is. |

Each of the last two runs of the `cluster` suite found a failure that the run before had not, so more can be expected.

A further run on d0dca06f, at load averages of 300 to 520, failed 2 of 651 tests, whose nodes logged stalls of up to 2 s throughout. Both commands ended with the right error, and nothing was changed:
a restore got no response from etcd for 10 s, and `node remove` could not read the cluster's state within 3 s. The latter does not try again, although it waits 20 s for a fold.

## Simulator tests

**Does a seed replay?** Each of the 1,868 tests that create a simulator ran twice on 984b148e, and printed its trace digests. Those of 47 tests differed: 27 of the API that use tokens, and the 20 of `ExportAccessTest`, which use TLS.
Both take secrets from OpenSSL, and the digest covers the bytes of messages. The former then passed with 60 other seeds, and the latter with 100.

**Does a test pass with other seeds?** `VARVE_SEED_OFFSET` now changes the seed of every simulator. Only these tests, and the new ones, were run that way:

| test | failed seeds | cause | afterwards |
|---|---|---|---|
| `RemovedDirectoryCostsOnlyItsShardsAndItsReturnAddsItsObjects` | 6 of 20 | [the product](../../store/bugs/restoration-resets-replay-position.md) | 0 of 30 |
| `FullNodeThatLeavesDoesNotBlockNarrowing` | 13 of 40 | The product: a node that filled before its reserve file had grown could not compact (KI-87). | fixed in ae8952a5 |
| `WritesDoNotWaitForALongRetention`, `WritesWaitUntilAShortRetentionHasPassed` | 5 and 4 of 40 | The tests. A merge of the index freed a quarter of a store of 1.5 MB, which was then not full. Other files now take that space too. | 0 of 40 |
| `DoesNotHedgePutsWhileAllDevicesSlowDownTogether` | 7 of 40 | The test. A plain put took 170 ms, less than the minimum delay of a hedge, so only the puts that began a pack or a run decided both assertions. There are none now, and the devices slow down 2.5 times instead of 1.7. | 0 of 80 |
| `DisksShareOneRateOfRetriesAndResumeTogether` | 2 of 12 | The last writes take over 1 s after the outage. It was not examined. | open |

Two wrong guesses cost time. A compaction before the fill made the scheduler's tests fail more often, since the space was in runs and not in packs.
A remaining hedge was blamed on write marks. It followed from the hedges of the test's own first put, whose surplus copies a node removed 10 s later.

**Failures after the last merges.** These failed with every seed that was tried, the last two only without their rules:

| test | cause | fix |
|---|---|---|
| `CommandOutlastsAFoldWhoseFirstPutsTimeOut` | The product. A compaction freed an empty store's reserve file, and since ae8952a5 its first put waited for the allocation. | A put that needs only the file's first step leaves it to the next poll. Keeping that step through a compaction was tried first, and failed two tests of an emptied store's size. |
| `ListingProvesNoAbsenceAcrossRollbacks` | The search for a fragment gained an early round, so the rollbacks had ended before the listing's last. | The rollbacks cover all three rounds. |
| `CollectorWhoseListIsRemovedDropsNothing` | A collector now reads the epoch before it copies survivors, and so ended before its verdict. | The stripe has no survivor. |

## Coverage that is restored

All seven repairs of [the previous review](review-of-usage-and-changed-tests.md#tests-that-lost-coverage) are made. The case without a reserve file failed as KI-87, and has passed since ae8952a5.
A cycle with a silent partition takes 31 to 38 s, and its bound is 45 s. Filling nodes with other files in 144 combinations showed that repair assigned copies to a full node (KI-86).

## Changes from a8c9b0ff to aad86081

The review read each hunk that removes or changes a line of a test. It did not read new C++ tests, or repeat the runs that the commits cite.

| change | verdict |
|---|---|
| `EncodesZerosAroundLiteralsOfEverySizeAndPosition` allows 96 bytes instead of 64. | It was looser for the AVX-512 encoder, which has its former bound again. |
| The scale benchmark waits 600 s for a phase instead of 300. | Looser. It is no part of the suite. |
| `LargeBacklogsOfOneGatewaySpreadOverTheSuccessors` writes 2.5 MiB per disk instead of 3. | The workload is smaller, because the former did not always fit the backlog. The assertion is stricter. |
| `SyncsBeforeAcknowledging` accepts three messages without its rule. | As strict: each reports lost batches. |
| The tests of a removal after two rollbacks, of a removed drop list and of a failed owner's fold write more or wait longer. | Stricter: they had passed without their rules. |
| `FullNodeThatLeavesDoesNotBlockNarrowing` has 600 blocks instead of 60. It, the test of a full node's return and `CompactionProceedsWhileTwoOfFiveNodesAreFull` leave no free byte. | The nodes are fuller. A nearly empty node with 64 KiB of free space is no longer covered there. |
| `StripeIsKeptUntilTheMembersOfAChangedGroupAreSynchronized` is replaced by four tests. | It asserted KI-67. A stripe that is in use must still be kept. |
| `UnownedDiskKeepsItsWriterWhoseGatewayIsAway` waits longer for its precondition. | As strict. |
| The new `UnreadRepliesTest` awaits the close for 121 s instead of 61, and its slow client pauses for 25 s instead of 40. | Looser than its first version, in both directions. |
| An expected failure for KI-88 was added and removed. | That issue has no test. |
| `SteadyOverwritesStoreAtMost130PercentOfTheLiveBytes` passed for a while, and is an expected failure again. | Unchanged since 8cbda575. |
| The scheduled run allows fewer waits: 25% of a schedule instead of 31%. | Stricter. |

The remaining changes follow interfaces, add cases, or turn an expected failure into an assertion.

## Changes after aad86081

These were judged by reading.

| change | verdict |
|---|---|
| `AbsenceNeedsTwoRounds` also holds the client's requests to the new owners during the handoff. | As strict. The assertion is the same, and a repeated request can no longer stand in for the second round. |
| `SweepCountsAnOwnerThatLacksAReferencedObject` drops a block instead of a page. | As strict for the counter. It no longer covers a missing page, which marking may restore first. |
| The tests of paused guests wait until the gateway's device file shows the stop. | As strict, and they no longer assume how soon that follows. `test_stopped_device_continues_if_the_keeper_replies_at_once` still relies on a command's round trip for it. |
| A small put of an emptied store does not wait for the reserve file. | No test changed. The state of KI-87 remains possible there until the next poll, a second later, and has no test. |

The repairs of tests on this page were not reviewed by another model, except that one ran the two tests of stripes.
