# The test of concurrent removals expected two to succeed at once

Date: 2027-01-10. Commit: 63d0095. Status: fixed.

**Found by** continuous integration. `test_concurrent_removals_leave_a_copy_of_everything` removes four of seven nodes at once, and only one was removed. That recurred in 3 of 25 runs under load.

**Cause.** The test was wrong. The first removal can fail each of the others in two ways, and both appeared in those runs:

- The removed node exits while it applies another removal, whose command then reports an unknown outcome.
- The new partition table changes the stripe groups. Until their members have compared them, a removal is refused with "wait for the repair". The refusals came 50 to 150 ms after that table.

**Fix.** The test repeats the four concurrent commands until two nodes are removed, and reads the whole disk after each round. Its first round is the former test of safety.

**Test.** It passed 22 of 22 runs under the same load.
