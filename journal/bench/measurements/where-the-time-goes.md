# Where the time goes on 64 nodes

Date: 2027-01-10. Commit: de1f7e8. Status: recorded.

**Question.** One machine shows the CPU time of a request, but has no network, one device and five nodes. With the customer's 40,000 disks and 2,000 gateways, real sizes and 30% cold reads
on the target's 64 nodes, is the limit computing, sending, the devices or waiting, and how far is it from the hardware's? Only separate machines can answer that.
