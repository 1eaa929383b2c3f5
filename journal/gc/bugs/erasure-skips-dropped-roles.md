# An erasure skipped the files of a role that a node had dropped

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing the store's devices. A node that ran without its former role `log` or `store` kept a purged disk's blocks, and the erasure succeeded.

**Cause.** The erasure asked only the nodes that had each role.

**Fix.** A starting node lists the `log` and `store` directories that it does not use, comparing inodes. The erasure asks every node for those, and has them emptied once no stream needs that log, and no object is suspected as lost. Otherwise it fails with the paths.
Deleting them at the start could destroy last copies.

**Tests.** `test_erasure_empties_directories_that_nodes_no_longer_use`, `FindsUnusedDirectoriesButNoAliasOfOneInUse`.

**Regression** of 4f444e3, found by a model testing this fix. With `log_directory = "/x"`, the data directory `/x/store` counted as an unused store. The erasure tried to unlink its entries, and failed at the first, a directory. Now a directory that is or contains a configured one is in use (`DirectoryThatIsOrContainsAConfiguredOneIsInUse`). Files that an earlier store left directly in such a directory are not erased.

**Cost.** One new request, which nodes of the previous release are not sent. A node with only the server role must be up too.
