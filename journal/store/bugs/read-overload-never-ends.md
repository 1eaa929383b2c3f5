# After a short overload, no uncached read completed again

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing saturated devices. After 20 s at twice the devices' rate, 3,072 reads stayed pending for good, while the devices served 750 reads/s and the health was `ok`.

**Cause.** A read timed out after 5 s, but its node still performed it. A late read was also decoded from three other fragments, and made its node suspect, so that later reads were decoded too. The devices then worked only on abandoned requests.

**Fix.** Reads follow the rules of puts:

- A read is not hedged, and its node not suspected, while most nodes are at least half as slow.
- It does not time out while the node completes earlier reads. A client without earlier ones learns that from a flag in any response, which says that the node has recently completed the oldest of its clients' reads. A stalled device blocks the oldest read, so it still times out after 5 s.

A node works on at most 128 objects of clients' reads per device, in the order of their arrival. Without that bound, the look-ups of all requests interleaved, and none completed for 5 s.
No read is abandoned under overload, so the clients' windows bound a node's queue, and the node needs no refusal.

**Tests.** `ReadOverloadTest`, with queues longer than the timeout, a client with one read, and a device that stalls meanwhile.

**Cost.** While more than half of the store nodes, and at least three, are paused, reads of the others' blocks wait for the timeout instead of a hedge. Nodes of the previous release still abandon their own reads.
