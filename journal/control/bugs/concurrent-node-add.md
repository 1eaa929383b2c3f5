# Concurrent `node add` commands gave several hosts one id

Date: 2027-01-09. Commit: 74ef201. Status: fixed.

**Found** by a model testing the operator's tools. Three commands exited with 0, wrote one bundle, and left one host in `cluster.toml`.

**Cause.** The command read, changed and wrote the file without a lock.

**Fix.** It takes the directory's command lock, and fails with the holder's pid if another has it.

**Test.** `test_concurrent_additions_give_no_id_twice`.

**Cost.** A concurrent command must be repeated.
