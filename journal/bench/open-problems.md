# Open problems

Unfinished work, and failures without a test. Delete a line when it is fixed. Bugs with a test are [known issues](../../README.md#known-issues).

## Many machines

- On [249 machines](measurements/fleet-packets.md#what-remains) the p99 was 109 ms, not 105, and the longest stall 1.2 s, not 1. One healthy node was fenced. That is one run, in which a cycle reached its marking only as the load ended.
- At 150 saturated nodes, a cycle slows folds by up to half while it marks, and two nodes once stalled for 4 s. A fold still sends three requests to every node.
- A boot storm that reads only a megabyte per clone loads one store node 2.3 times the mean, since those blocks are in few fragments.
- On 16 machines a write takes [10.1 ms and 124 µs](../store/decisions/default-layout.md#aged-on-sixteen-machines), not 7 and 70.
