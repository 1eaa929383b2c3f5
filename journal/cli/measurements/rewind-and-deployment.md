# Rewinding at scale, command timing, and the deployment page

Date: 2027-01-08. Commit: 16b85be. Status: recorded.

The figures are in [figures-of-af1c1a6/history.md](../../bench/measurements/figures-of-af1c1a6/history.md). The runs used 17
rented virtual machines, about 51 core-hours in all. Most comparisons below are one run before and one
after, on machines whose speed varies, so only the large differences mean anything.

## 1,000 restores

One restore was always within its second on one machine, but 1,000 took 19 s against a target of 10.

| change | 10 M entries | 10,000 entries |
|---|---|---|
| none | 19.0 s | 10.6 s |
| no usage measurement after creating a disk | 15.0 s | 12.3 s |
| `disk restore-many`, and creations that share etcd transactions (not timed apart) | 7.1 s | 4.5 s |

The guess was that flushing up to 64 Ki overlay entries dominated. The profile gave half of the nodes'
CPU to the control thread instead: to print the new disk's address, the command asked for `disk info`,
which scans the map for `live_bytes`. Across a 3 ms network that scan also made one `restore --as` take
1.5 s (worst 2.3 s). The short history showed the rest: a process takes 25 to 30 ms of CPU to start,
nearly all in loading 80 shared libraries. `--as-needed` removed only six. Hence one command for a list,
which is also what a fleet-wide recovery needs.

## Replay outran the merges

Writing 100 M entries to one disk would have taken hours at the 8,000 writes/s that one owner reached
on this network. So 28 M were written to seven disks (884 s) and the rest replayed (754 s). The result
retained only 91 bytes per write, less than a history a tenth as long. The cause, found by reading: only
a fold started a merge, and a replay has no folds, so one merge ran every ten seconds while 30 layers
were added. Each checkpoint keeps its depth for good. Now every replay step starts a merge and waits
while the stack is at twice its limit, and a merge fetches eight leaves per round trip instead of one.
That bounds the depth, at a price: 28 M entries replayed at 76,000 a second instead of 127,000 across the
network, and 2 M in 6.3 s instead of 5.8 on one machine. Deep stacks were expected to slow reads, but
the median did not improve (10 to 11 ms against 9 to 10), since a look-up fetches all layers' leaves in
one round trip. Only the p99 fell, from 23 to 42 ms to 21 to 30, in one run.

There was no time to rebuild the 100 M history, so its bytes per write are not representative. Client
writes still do not wait for merges.

## Bytes per write on a full disk

10 M writes at 30 per fold, by `history_benchmark`:

| layer limit | chunks per interval | bytes per write | cached look-up, µs (noisy) |
|---|---|---|---|
| 10 | 64 | 336 | 6.7 |
| 12 | 64 | 308 | 7.3 |
| 14 | 64 | 299 | 9.4 |
| 16 | 64 | 285 | 9.2 |
| 10 | 128 | 315 | 6.7 |
| **12** | **128** | **290** | 9.5 |

Layers cost every cold read, and chunks cost a slow disk about 1.2 KB more head per fold, so each was
raised a little. At 370 per fold the same change gives 249 instead of 297, and on real processes 127
instead of 153. Disks slower than 30 entries per fold were not measured, and will be over 300 when full.

## Commands

| gap | cause | before | after |
|---|---|---|---|
| export of 200,000 scattered blocks | it read the whole 1 MiB around each | 45.8 s | 8.6 s |
| `undelete`, `purge` among 40,000 disks | they, and every unknown name, read the catalog | 1.8, 1.9 s | 0.08, 0.09 s |
| `diff --json`, 2 M extents | a JSON value per extent | 6.7 s | 5.8 s |

The deleted-name key is written without a comparison, since the disk's record guards it. That broke two
assumptions. `commit_until_settled` expected a comparison per mutation and aborted after an ambiguous
undelete, which a simulator seed found after 24 others had passed. `RecordCommitter` counted only
comparisons against etcd's limit of 128. Both have tests now. `image list` and `disk list --deleted`
still read the catalog, and the collection of one long history is bound by round trips.

## The deployment page

Seven machines followed `docs/deployment.md` and `docs/operations.md`, with these differences. They had
no SSH and no package mirror: each remote command was run on its host, files were carried there in
place of `scp`, and the dependencies came from a local apt directory. `cluster init` and the `node add`
whose output was copied ran on the build machine, and the hypervisor was also the administrator's
machine. The machines do not boot systemd, so it ran as process 1 of a namespace on each. The image was
a generated ext4 file system, and no VM was started.

Adding, draining and removing a node, emptying one, the rolling restart and the replacement of an etcd
member all worked under a verifying load. Its 84,545 writes passed the history check, and the longest
stall of its direct NBD clients was 1.2 s. What did not work as written:

- `systemctl enable --now varve-gateway` returned before the socket existed, so the next command failed,
  and `Before=libvirtd.service` ordered nothing. The unit now waits for the socket.
- `cluster status` straight after starting the nodes reports `unavailable`.
- "Start as in the deployment" would also start etcd on a new host. Retiring or replacing a host did
  not mention its etcd member, or that systemd keeps restarting a removed node.

## TLS

A first comparison used the administrator's configuration, which cannot read etcd's CPU time under TLS,
so it flattered TLS. Its throughput also moved between 21,000 and 50,000 writes/s from one pair to the
next. The figures in `docs/security.md` are a second set, with a node's configuration.
