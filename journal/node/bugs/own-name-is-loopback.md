# Nodes were unreachable on hosts with Debian's `127.0.1.1` line

Date: 2027-01-09. Commit: c6ca464. Status: fixed.

**Found by** a model testing the documented deployment.

**Symptom.** Nodes that were configured by name ran, but the health stayed `unavailable`.

**Cause.** A node listened on the address that its own host resolves its name to.

**Fix.** A node whose name resolves to 127.0.1.1 listens on all IPv4 addresses, as an etcd member does. Doing so for every name would expose more interfaces, and make
nodes with one port on one host collide. A name that a host maps to 127.0.0.1 still listens only there.

**Test.** `test_node_whose_own_name_is_127_0_1_1_is_reachable`.

**Cost.** Such a node listens on every interface.
