# `restore-many` left a list half applied

**Found** by the model that wrote the command. If a line failed after all were checked, the others stayed applied.

**Cause.** Each restore in place is a commit of its disk's owner, and an etcd transaction holds 128 operations, so no single commit covers a list.

**Fix.** New disks are created before any disk is restored in place. The first failure stops the lines that have not begun, and the command reverts the applied ones:
it restores the former state, or deletes the new disk. It never forces, and leaves a disk that has been written since, so it rewinds no VM that has started.
It also leaves a new disk whose name a deleted one has, since that name would then denote the wrong history. Each disk that it leaves is reported.

**What no command can do.** It cannot revert if it is killed or the cluster is unavailable, nor a line whose outcome is unknown. Each applied line is printed with its undo for that case.

**Tests.** `test_restore_many_applies_no_line_if_one_fails_after_the_checks`, `test_restore_many_reverts_restores_in_place_except_over_later_writes`.
The second replaces a test that required the other lines to stay applied.

**Cost.** One failed line undoes a whole list, which leaves two entries in each history, and deleted disks. A list with both kinds of line runs in two phases; not measured.
