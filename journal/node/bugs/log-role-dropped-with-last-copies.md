# Nodes started without the role `log` although they had the only copies of writes

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the storage.

**How it showed.** Three of eight nodes restarted without the role. Their disks could not be opened, and no message named the role.

**Cause.** Only the role `store` was checked.

**Fix.** The start is refused while a stream's record lists the node as a holder, or if fewer than three log nodes would remain.

**Tests.** `test_log_role_can_be_dropped_only_after_a_drain`.

**Cost.** Dropping the role needs a drain.
