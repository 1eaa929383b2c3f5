# The control plane and the command line

Date: 2027-01-08. Commit: 55a1f66. Status: current.

The command line must work while two nodes are dead or paused, must never apply a change twice, and must
say truthfully what happened. None of it is on the path of a read or write, so the aim was the simplest
design with those properties. Figures are from a 32-core VM that was shared with other builds (load average
50 to 90), so they are upper bounds.

## Retrying a change

A client whose node goes silent does not know whether its `disk replay` ran. A paused node may also run the
request minutes later, out of its socket buffer.

| option | verdict |
|---|---|
| Never retry | One paused node in five fails a fifth of the commands, and the late execution remains. |
| Retry, and make each operation idempotent | `create` would report "already exists" for its own disk. `replay` and `restore --in-place` would each need a token in the disk head. |
| Ping first, then send once | Covers a node that was already silent, but not one that stops between the two messages. |
| **Claim the request id in etcd, then apply, then record the result** | Two more etcd writes per change, and one mechanism for all operations. |

The client also pings first, hedged at 25 ms, so a dead or paused node normally costs 25 ms and no claim. The
records double as the audit log. One case stays open: a node that fails between claim and result. The retry
then reports "may or may not take effect" instead of guessing.

Records are trimmed, which would let a very late request run again. So an id carries the cluster time of its
issue and expires long before its record can go. The age is checked after the claim: checked before, a pause
between the two would defeat it.

The first version claimed with a single commit and returned its ambiguous error. The retry would then find
the claim, see that nobody was applying it, and report an unknown outcome for a change that certainly had
not run. The claim now uses `commit_until_settled`.

Creating disks takes up to 1,000 per change, so the claim is amortized: 40,000 took 53 s.

## Electing the controller

etcd leases are avoided throughout. A heartbeat key would write to five etcd logs every second on an idle
cluster. Instead candidates ask the holder over RPC whether it is active, and replace it by compare-and-swap
after 2 s. The holder reads the key every second and resigns if it cannot, since otherwise a node that is cut
off from etcd alone would keep the role and do nothing.

A controller that reaches etcd but not the nodes would declare them all lost after five minutes. Silence
therefore counts only in rounds in which a majority answers, and one round counts for at most its nominal
length, which covers a pause of the controller itself.

| rule | test | without the rule |
|---|---|---|
| `control.claim_change_once` | `ChangeJournalTest.DoesNotApplyARequestThatWaitedInAPausedNode` | the change is applied twice |
| `control.count_silence_with_majority` | `ControllerTest.DeclaresNoNodeLostFromAMinority` | three nodes are declared lost |

## Status

Recorded node states lag by seconds, so `cluster status` probes at the time of the call. With five healthy
nodes it takes 65 ms, and a paused node adds the 1 s probe timeout.

At 40,000 disks it took 4.2 s, because it listed all disk records twice (1.7 to 2.7 s each through etcd's
JSON gateway, against 0.4 s for `etcdctl`). Large catalogs are now counted in the background, and the usage
sample lists only a key prefix: a node's first answer takes 1.5 s and later ones 60 ms.
`disk list` still pays for one listing.

The first dedup ratio was the sizes of all disks over the unique bytes. It printed 70.9 for ten clones of a
half-empty image, and an empty 1 TiB disk would have made it thousands. It now measures the heads of up to 48
disks. That is a rough estimate for a large fleet in which a few disks hold most of the data.

## The local cluster

- **Finding its processes.** A pid file can name a stranger after a reboot. Each member instead holds a POSIX
  record lock, taken between `fork` and `exec` so that it also works for etcd, and `F_GETLK` returns the
  holder's pid.
- **Start time.** The first `cluster up` took 4.4 s, nearly all before etcd's first election. A new member
  queries each peer before it serves, so five that start together wait out each other's timeouts. Starting each
  after the previous has created its log gives 0.9 s, and a resume takes 0.7 s.
- **Idle etcd** uses about 0.19 cores over the five members. I guessed heartbeats, but doubling their interval
  changed nothing measurable (1,100 ms of CPU in 6 s, against 1,138 and 1,317), so the default stays.
- **A wiped etcd member** must not return under its old identity, having forgotten its votes. `up` removes all
  wiped members and then adds them one at a time. With three wiped it refuses, because a fresh etcd would make
  all data garbage.

## Import and export

`qemu-img convert` or `nbdcopy` would have been one call, but neither continues on another node when its own
dies, and qemu-img rounds a raw file up to 512 bytes. The copy loop uses Varve's own NBD client, and reads
other formats from `qemu-nbd`. 600 MiB of random data took 5.0 s to import and 2.6 s to export; an empty 1 TiB
disk exports in 0.17 s.

## The timeline's restore point

A row of a 72-hour chart spans three hours, so "the state before the first marked row" can discard hours of good
writes, or include the first encrypted ones when they fall at the end of the row before. The command zooms in
on the change point, 32 times per query, down to a millisecond.
