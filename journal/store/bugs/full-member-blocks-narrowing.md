# One full node blocked all narrowing

Date: 2027-01-09. Commit: 4a098f9. Status: fixed.

**Found by** a model fixing full clusters, from reading.

**Symptom.** In the simulator, one of five nodes was removed and another was full. The stripes were never narrowed, and so kept one parity fragment fewer, although three nodes were almost empty.

**Cause.** Narrowing takes space, and was refused while any node was full.

**Fix.** It proceeds while three writable nodes are not full and the headroom is at least 192 MiB per node. Puts avoid the full ones.

**Test.** `FullNodeThatStaysDoesNotBlockNarrowing`.

**Cost.** If no group avoids the full nodes, the blocks become three copies, and stay so. Narrowing can fill all but two nodes, not only one.
