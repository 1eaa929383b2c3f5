# When a collection cycle starts

Date: 2027-01-08. Commit: b77051c. Status: current.

## Problem

Cycles ran 16 times per retention, whatever they freed. At [full scale](../../../docs/capacity.md) each marks 1,385 G references.

| interval, computed | marks per write | most garbage, against live blocks |
|---|---|---|
| 4.5 h, as before | 57 | 2% |
| **27 h** | **9.5** | **11%** |
| 72 h | 3.6 | 28% |

## Decision

History is still expired 16 times per retention, which reads only heads. The controller then estimates the garbage: the objects
that the nodes have gained since the last cycle began, less the references that the heads have gained. A cycle starts once it
would take at most 10 marks per object that it frees. In a steady state each write frees at most one object, so that bounds the
marks per write, and the garbage is a tenth of the references plus what expires during the cycle.
`TakesAtMostTwelveMarksPerWriteAtFortyThousandDisks` runs the schedule on a model of that fleet.

References to shared blocks can hide garbage from the estimate, and space can be short. `gc_schedule.cc` has the other reasons:

| reason | a cycle starts when |
|---|---|
| `interval` | there are fewer than 100,000 references, so it costs little more than the estimate |
| `growth` | the live bytes have grown by half and by 4 GiB |
| `free_space` | a node's free space has halved, or would last for fewer than three cycles at its present rate. With a fixed threshold, a cluster that stays below it would never pause. |
| `full` | a node is full; if the last cycle did not help, after a pause as long as that took |
| `age` | a retention has passed, and ten times the last cycle's duration |
| `loss`, `check`, `retry` | a node has restarted or lost a copy, an object may be missing, or a node kept its garbage; after ten times the last cycle's duration, except for a new suspicion |
| `narrowing` | [stripes](../../store/decisions/stripes.md) must be copied into a narrower code |
