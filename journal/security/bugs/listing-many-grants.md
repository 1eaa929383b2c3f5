# A gateway could not list the exports of a credential with several hundred grants

Date: 2027-01-09. Commit: e572626. Status: fixed.

**Found by** a model testing the clients.

**How it showed.** With 500 grants on a loaded machine, `NBD_OPT_LIST` took 9 to 12 s on a node, and failed through a gateway, which gives each node 5 s.

**Cause.** The node authorized each name in turn, with two current reads of etcd.

**Fix.** It reads the credential's grants and the disks' records at one current revision, and compares their ids.

**Tests.** `ListingLooksUpNoSingleGrant` in `tests/nbd`; `ListsNoNameThatHasPassedToAnotherDisk` in `tests/control`.

**Cost.** A client's listing reads the catalog twice.
