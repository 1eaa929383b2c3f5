# A full node that returned kept an obsolete fragment for another cycle

**Found by** a model whose change to the removal guard altered the schedule of `FullNodeThatReturnsDropsTheFragmentOfANarrowedStripe`. Without that change, the scenario failed on 3 of 12 seeds.

**Symptom.** The fragment of a narrowed stripe stayed on the full node until the second cycle.

**Cause.** The put of the stripe's survivors asked that node for their locators. It had become full before it received the new ones, so the put probed the retired stripe, which marked it as used.

**Fix.** A lookup asks the first writable owner that is not full, if there is one.

**Test.** That one, unchanged.

**Cost.** While a node's fullness changes, or beside an older release, two writers may ask different owners and store a duplicate, which collection removes. Not measured.
