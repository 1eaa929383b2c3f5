# A scrub passed after it had found a stripe undecodable

Date: 2027-01-09. Commit: a6d178c. Status: fixed.

**Found by** a model testing stripes with real processes.

**Symptom.** Three fragments of a 3+2 stripe were damaged, and one holder was paused for 3 s. `cluster scrub` exited with 0, the health was `ok`, and the blocks read as `EIO`.

**Cause.** Each node checked its locators after its own packs, before slower nodes had found their damage. The check of copies then spread the
surviving locators, and the check of references takes any locator for its block.

**Fix.** Locators are checked in a phase of their own, once all nodes have verified their packs. A node also remembers the fragments that this check could not show
readable, for example because the table changed meanwhile. Their locators no longer count in the check of references, which reads those blocks instead.

Rejected: failing the scrub for every undecided locator. While a node is lost, the obsolete locators of dropped stripes are undecided too.

**Test.** `GcStripeTest.ScrubFindsALostStripeWhicheverHolderVerifiesLast`.

**Cost.** One more round of requests. An older node checks its copies twice. While a node is down, a scrub reads the blocks of its fragments.
