# The backup reported successes that it did not have

Date: 2027-01-10. Commit: d5ea138. Status: fixed.

An [independent test](../../testing/measurements/independent-test-of-backup-and-vhost-user.md) found four wrong answers. Each came from inferring a state from something that only correlates with it.

| symptom | cause | fix |
|---|---|---|
| A second restore of an overwritten disk succeeded, and changed nothing. | The label `restored-from` says where a disk began, not what it holds. | A restored disk is a clone, which begins at sequence 0. Any other last sequence fails the restore. |
| `run --once` lacked the writes of the last 10 s. | An unchanged folded head counted as an unchanged disk. | For each owned disk, a round reads the last sequence from the owner, and has it folded. |
| A disk with a stuck fold counted as saved. | The same. | A failed fold fails the round, and stops the saved time. The folded state is still saved. |
| After a forced recovery, rewound disks became the newest points, and sealed disks were dropped. | The catalog counted as the truth, and a seal as a deletion. | Rounds fail until `--confirm`. A sealed disk keeps its point until the clone with its id in `recovered-from` has one. |

## Options that were rejected

- Refusing a changed disk before any work. An administrator starts the VMs of the finished disks, and repeats the restore for the rest, so the refusal comes last. `promote` makes no such check, since it does not promise to rewind a disk that it has already promoted.
- Cutting at the last acknowledged sequence, and letting the read fold it. While a fold is stuck, the writes that were folded since the last point would never be saved.
- Looking for stuck folds only while the health is not ok. That is cheaper, but it is another inference, and leaves the saved time up to one fold delay too new.
- Keeping every removed disk while any new disk has no point. One damaged disk would then revive all deleted ones, and the clone may be in another shard.

## Costs and limits

An idle owned disk now costs one query per round. A busy stream folds at least once per round. All last sequences are read before the folds queue, so that the disks of a stream share a fold. Neither cost was measured.

The fix adds no field to the admin API: the listing of heads has the sealed disks with their deletion times, and the pause as a warning, which a restore ignores. The link to a sealed disk is a label, so a clone with 32 other labels lacks it, and the point then stays until the purge.
