# A scrub blamed intact parity fragments

Date: 2027-01-09. Commit: 1ab9a2d. Status: fixed.

**Found** by a model checking recorded histories, which saw the warning `disagrees with its hashes or its stripe` twice without any damage.

**Cause.** The scrub compares a range of a parity fragment with unverified ranges of the other fragments, and warned before it had verified them. So a damaged data fragment made it blame every parity fragment.
A fragment that collection drops during the read would do the same, which fits that run but is not shown. The verification that follows kept the intact fragments, and no count included them.

**Fix.** Parity is reported only once verified data has proved it wrong.

**Test.** `ScrubFindingsTest.IntactFragmentIsNotBlamedForAnother`, which logged three fragments instead of one.

**Cost.** None.
