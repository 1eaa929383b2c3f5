# A gateway took the clients of another that had the same path in another mount namespace

Date: 2027-01-09. Commit: 81f8805. Status: fixed.

**Found by** a model testing the gateway.

**Symptom.** Two gateways of one user listened on one path, as in containers with host networking. When the first restarted, the second got its clients and failed them with `EPERM`.

**Cause.** The keeper's abstract socket, which belongs to the network namespace, was named by the path.

**Fix.** It is named by the socket's device and its path within that file system. An inode or a namespace id would change at a restart under systemd, and the credential's
name when that is replaced. Refusing the second gateway would leave it the moment of the first one's restart. A gateway that finds only a keeper of the former name uses it,
so an upgrade closes no connection, and the bug remains until that keeper ends.

**Test.** `test_keeper_identity.py`.

**Cost.** A keeper needs [both names](gateway-downgrade-hangs.md) for a downgrade.
