# The former process of a replaced node kept serving, and counted its own store as a copy

Date: 2027-01-09. Commit: 960e868. Status: fixed.

**Found by** a model testing the operator's procedures.

**Symptom.** A cut-off host was replaced under its name and id. The link returned, and a gateway opened disks on the former process. At health `ok`, 60% of their blocks
had only two copies on the cluster's nodes, and the loss of two nodes lost them.

**Cause.** Only the log and the [store's record](replaced-process-overwrites-mark.md) noticed a successor. The process went on acquiring disks, and sends its own store's requests past the network.

**Fix.** Each start writes `incarnations/<id>`, whose revision identifies the process.

- Its transactions compare that revision, so a superseded process gets no stream, disk or controller's key, and publishes no fold.
- Both ends of an RPC connection state their incarnation. A node that knows a later one, from etcd or from the replacement's own connection, refuses the former's requests and responses.
  The replacement connects to a node before it copies from it, so no write is confirmed behind that refill.
- The process polls the key, exits, and leaves the file `superseded`, so that a service manager's restart does not take the id back.

Rejected: only exiting, which needs etcd and time. Putting the blocks of recovered writes again, which slows every failover and does not stop peers from counting the former store.
Refusing every directory that the node has had before, which would bar a device that returns with the last copies.

**Limits.** Processes of older releases state and check nothing. A transaction with etcd's maximum of 128 comparisons has no room for another; those only release, hand over or acquire disks in bulk, or trim the audit log.
A former host that was off, and starts again, was the later process: [a bug of its own](former-host-evicts-replacement.md).

**Tests.** `IncarnationTest`, `IncarnationTableTest`, `test_replaced_node.py`.

**Cost.** One etcd write per start; one watch and two reads per second per node; one comparison per transaction; one request per connection. Not measured.
