# After a recovery, the documented undo of a revocation deleted nothing

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing recoveries and upgrades.

**How it showed.** `etcdctl del` reported 0 keys, and the name stayed revoked.

**Cause.** A recovery changes the keys' prefix, and the page had only the first.

**Fix.** The page's command searches every prefix of the cluster. It does not use `cluster status`, which a revoked sole administrator cannot run.

**Tests.** `test_commands_of_the_page_undo_a_revocation_after_a_recovery` runs it.

**Cost.** None.
