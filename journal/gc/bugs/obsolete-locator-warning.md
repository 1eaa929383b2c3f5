# Collection warned of blocks that need lost nodes after a single loss

Date: 2027-01-09. Commit: 4a098f9. Status: fixed.

**Found by** a model reviewing the fixes for full clusters.

**Symptom.** With one of five nodes lost and the others full, `cluster gc` warned of 2 to 20 blocks "whose stripes need lost nodes", in 2 of 2 runs. All were readable.

**Cause.** Compaction puts a block's new locator on other nodes than a full owner, and a fallback node or an owner can keep the old one. The sweep looked for another record of the block only on its own node.

**Fix.** Before it counts such a block, the node asks all others for another record of it.

**Test.** `ObsoleteLocatorBesideALostNodeCausesNoWarning`.

**Cost.** One request to every node from a sweep that would otherwise warn.
