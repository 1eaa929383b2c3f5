# A mistyped `revoked_credentials` revoked nothing, silently

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model that followed the documents as an operator.

**How it showed.** `["vm1 ", "vm2, vm3", "clients/vm4"]` was accepted, and all four credentials still wrote.

**Cause.** The key was not validated.

**Fix.** Each element must be a valid name, and every node logs the names that it learns. Invalid names that etcd already has are ignored.

**Tests.** `RefusesARevokedNameThatNoCredentialCanHave`.

**Cost.** A node with such a file does not start until it is corrected.
