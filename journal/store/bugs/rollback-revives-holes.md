# After the rollback of the first device, holes counted as fragments

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing the store's devices. A node's first device returned to an older copy, the health became `ok`, and two further losses made blocks unreadable.

**Cause.** The tables are on the first device, and the packs on all. The older tables called fragments live that had since been dropped and punched out on another device.
A hole does not change a file's length, and the comparison of a group only lists keys, so nothing was restored.

**Fix.** Each later directory has a random token, of which the first has a copy. It is replaced after the tables are saved, and before each round of holes. A start searches the packs of a directory whose token the first lacks, and marks the holes as deleted.

| rejected option | why |
|---|---|
| Search after every loss that the comparison with etcd finds | A failed or added device also counts as one, so an ordinary fault would cost a read of every fragment. A rollback that changes no token in etcd would pass. |
| Punch only after etcd has a newer token | Freeing space would wait for etcd. |
| Discard the tables | That revives deleted records. |

**Test.** `NoHoleCountsAsAFragmentAfterAnyRollbackOfAnyDirectories` rolls back random sets of directories, each to its own snapshot.
It also found that the search missed a hole of which a power loss had kept only later blocks. The first blocks of all holes are now synced before the rest.

**Cost.** Three directory syncs per device and round of holes, one more sync per pack, and two punches per hole. The first start after the upgrade finds no tokens, and reads 4 KiB of every fragment on the later devices, which also heals a store that has the fault already.
