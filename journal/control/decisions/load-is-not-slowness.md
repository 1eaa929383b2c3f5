# Telling a loaded node from a slow one

Date: 2027-01-10. Commit: a05eeecb. Status: current.

## Problem

A round trip alone does not say whether an evacuation would help. It does not if the delay is a queue of the node's own bytes, or if the delay ends before the disks have moved. Both [happened](../bugs/busy-link-counts-as-slow.md).

## Options

| option | |
|---|---|
| the lowest round trip instead of the mean | Not built. A node that runs a tenth of the time, or loses packets, has a low minimum too, and a link that stays full has a high one. |
| pause the suspect's traffic, and measure again | Not built. It is the exact test, but stalls every suspect's clients, and cannot pause what the node receives. |
| excuse every node that transfers more than its peers | Not built. The only loaded node of a cluster could then never be slow. |
| a higher threshold, or more measurements | Not built. Every really slow node would be left later. |
| **traffic against the known capacity** | A node is excused while it transfers more than the median node, and a third of the highest rate that it, or the median node, has reached in 5 to 10 minutes. That capacity is at least 100 Mbit/s. |
| **remember transient delays** | After a delay that ended by itself, or a verdict that no later measurement confirmed, a delay of up to three times that round trip must last twice as long, at most 16 measurements. |
| **remember a delay under dominant traffic** | After such a node was evacuated, a similar delay on another node with dominant traffic is no verdict. |

## A wrong guess

I took the first two rules for sufficient. They removed all verdicts where the links were always slow. Where all links fell to 100 Mbit/s after a fast period, the peak was 50 times too high,
and the first verdict was confirmed, since the evacuated node's fold kept its link full. The disks then moved three times in 20 s. The third rule ends that after one move.

## Cost

Without an episode in the last 5 minutes, a slow node is left after two measurements, as before. These are left later, or not by this mechanism:

- After a transient delay, a node whose round trip is at most three times as long: after up to 7 s instead of 1.
- A slow node that still transfers a third of its peak, and more than its peers. Appends and puts still avoid it by their hedges, and the balancer moves its disks if its writes queue.
- The successor of a slow node with dominant traffic, if it becomes as slow within 5 minutes.

A dead or paused node is not affected, since takeovers do not use this verdict.
