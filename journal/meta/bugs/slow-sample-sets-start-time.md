# One slow sample put a starting clock 0.3 s off

Date: 2027-01-09. Commit: 83bcf8d. Status: fixed.

**Found by** `ThreeWrongClocksOfSevenDoNotSetTheTime`, after another change had shifted the simulator's random draws.

**How it showed.** A node with a wrong host clock verified its time 276 ms away from its peers'.

**Cause.** It stepped to an estimate that can be off by the sample's round trip, which is up to 300 ms. The long round trip is inferred from the error.

**Fix.** Until it is verified, a node repeats a sample once if it took over 20 ms.

**Test.** The one that found it.

**Cost.** Up to one more request per reference node and round during a start.
