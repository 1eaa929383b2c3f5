# The full size, with collection

Date: 2027-01-10. Commit: 4a67883f. Status: recorded.

**Question, written before the machines were rented.** [Thirteen nodes](sustained-rate-on-13-machines.md) now collect at little cost. But folds, marks and estimates send messages to every node, and de1f7e8 sustained only
[a fifth of the limit](where-the-time-goes.md) on 64 nodes, without collection. Which rate do 64 nodes with 40,000 disks and 2,000 gateways sustain while history expires, and through the loss of two machines?
The answer needs those counts: 64 machines for nodes, five for etcd, and 40 for the gateways and the load.
