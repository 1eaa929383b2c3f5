# One wrong clock kept three of five nodes from starting

Date: 2027-01-09. Commit: e14be78. Status: fixed.

**Found by** a model reviewing the fix for [a minority that set the time](minority-sets-cluster-time.md), which caused it.

**How it showed.** All nodes crashed, and three returned, one with a clock 2 s ahead. No disk served and no command worked.

**Cause.** Two right clocks with a wrong one read the same as two wrong clocks with a right one. In the second case their median silently misdates every write, so the nodes waited.

**Fix.** After 15 s a node records [a period of doubt](clock-error-has-no-bound.md) in etcd, and serves on the median. No peer adopts that time. Once the median is certain, the node
steps to it if it was wrong, and closes the period, or deletes it if it was right. So the second case ends in the right time and refusals, not in wrong restores.

Three agreeing clocks used to suffice after a minute if half of the reference nodes were missing, even if all three were wrong. That start is now unverified too.

**Rejected.** Starting on the earliest clock and stepping only forward: a host that boots in 1970 would make every earlier time ambiguous.

**Tests.** `StartsWithTwoNodesDownAndOneWrongClock` and `ThreeWrongClocksOfSevenDoNotSetTheTime` in `tests/meta`; `ThreeNodesServeWithOneWrongClockAndResolveTimesOnceVerified` and
`TimesOfAStartOnTwoWrongClocksStayRefused` in `tests/sim`. `WaitNamesTheWrongClockAndEndsWithEitherRemedy` now looks at the wait after 5 s, since it no longer lasts five minutes.

**Cost.** Such a start takes 15 s longer than in 0.2.0, and times since it are refused until the verification. They stay refused if [all running nodes restart](restart-in-unverified-start-refuses-times.md) before it. Two wrong clocks also get [other times of the written disks refused](unverified-start-refuses-earlier-times.md). Each unverified node writes to etcd every second.
