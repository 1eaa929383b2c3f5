# Commands that destroy or misread

Date: 2027-01-08. Commit: 1354702. Status: current.

## Replay and writers

A replay commits steps of 16,384 entries, and clients could write between them.

| option | result |
|---|---|
| One request that holds writes back throughout | Its length is unbounded, and the blocked guest then writes its stale cache over the result. |
| Each step fences every attachment | A client that attaches between two steps can still write. |
| Each step requires the sequence number that the previous one left | Never interleaved, but any attached client aborts the replay. |

It uses the last two together (`disk.replay_fences_attachments`, `disk.replay_is_contiguous`). The history checker now rejects a
write from an attachment that precedes a replay. The check for writers waits 250 ms, because a script's next command can
overtake the disconnect of its client.

`restore-many` checks every line first. It is not atomic, which would take a transaction across owners; each restore can be
undone, so it prints that list instead.

## Deleted images and reused names

Refusing `image delete` without `allow_purge` would have left no way to remove an image. Dropping it at once only with
`allow_purge` would make one command reversible on some clusters only. So an image stays for the retention, as a disk does.
Opening an image had relied on its record vanishing to detect a stale lookup, and now reads the name through etcd's log.

`NAME:ID` was chosen over an `--id` option, because it also works in lists, `--from` and export names.

## The restore point of a burst

In a Linux guest on ext4, the state just before a burst lacked files whose deletion the journal had committed. The timeline now
goes back 35 s, the sum of Linux's `dirty_expire_centisecs` and `dirty_writeback_centisecs`. Bursts come from up to 2,048 intervals
instead of the chart's 24 rows, and one of 64 KiB counts however large the others are. Joining bursts that are under 35 s apart
was rejected: a server that stores a photograph every 30 s would then get the start of its window.

## Load, space and clients in `disk list`

Measuring each disk's map, as `disk info` does, costs up to thousands of reads per disk, and publishing figures to etcd a periodic write per disk. Instead each
owning node answers one request from memory, and an unowned disk costs one read of its head. Space is therefore an upper bound.

Seconds for 40,000 disks, on five local nodes of a busy 32-core VM, alternating. The former command, which does not request the new
columns, ran against the same cluster.

| | former `disk list` | `--sort iops` | `--json` |
|---|---|---|---|
| none attached | 1.23, 1.47, 1.41 | 1.68, 1.43, 1.81 | 1.98, 1.82, 1.59 |
| 19,800 attached | 1.38, 1.55, 1.51 | 1.81, 1.49, 1.52 | 1.75, 1.79, 2.13 |

## Renewing certificates

A new authority needs two rounds of restarts: one to trust both, one to switch. Signing the same keys again needs one, and works
after expiry too. It does not replace a leaked key of the authority.
