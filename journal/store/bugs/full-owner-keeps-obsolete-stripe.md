# A full node that returned kept an obsolete fragment for another cycle

Date: 2027-01-09. Commit: a1577ff. Status: fixed.

**Found by** a model whose change to the removal guard altered the schedule of `FullNodeThatReturnsDropsTheFragmentOfANarrowedStripe`. Without that change, the scenario failed on 3 of 12 seeds.

**Symptom.** The fragment of a narrowed stripe stayed on the full node until the second cycle.

**Cause.** The same cycle compacted the blocks' new stripe first. That put probed their obsolete stripe, which marked its one fragment as used. It found the obsolete locator in two ways:
as the only one on the full node, and as the next one after the retired stripe had failed its probe.

**Fix.** A lookup asks the first writable owner that is not full, if there is one. Before a put probes any stripe but a block's newest, it checks without marking that every member has its fragment. Neither change sufficed alone.

**Test.** That one, which now runs nine more seeds.

**Cost.** One more round trip for a put that falls back to an older locator. While a node's fullness changes, or beside an older release, two writers may ask different owners and store a duplicate, which collection removes. Not measured.
