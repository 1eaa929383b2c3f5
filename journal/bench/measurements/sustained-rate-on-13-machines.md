# The sustained rate on 13 machines

Date: 2027-01-10. Commit: a05eeecb. Status: recorded.

**Questions, written before the machines were rented.** One machine has no round trips of milliseconds, one device, and too few processors for 13 nodes at their limit.

1. Which rate do 13 separate nodes sustain while they collect, with c9a4ca6 and with the bug fixes since, and where does the time go?
2. After each large change of the coordination, what is the next bottleneck?
3. On the same machines, how does the final code compare with c9a4ca6 through several cycles?

Thirteen nodes are the fewest with 8+3 stripes. Four load machines keep three times the sustained rate from saturating the clients.
