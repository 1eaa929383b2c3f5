# An independent test of the HTTP API, the recovery of etcd and dirty bitmaps

Date: 2027-01-10. Commit: fc4b1d9. Status: recorded.

A model that wrote none of this code ran five nodes and five members of etcd as processes, on four shared cores. The API and the first recovery scenario used TLS.
The tests of isolation, roles, quotas and bad input used a build from minutes before that commit.
No acknowledged write was lost, no project saw another's data, and no node crashed. Two bugs and two weakened tests were found and fixed.

## A revoked token issued another

The server checked the token before it read the body, for which a client has 30 s. A `POST .../tokens` whose body arrived 15 s after `token revoke` returned a new `admin` token without an expiry.
A thief who always keeps one such request open would thus outlast any revocation, and a `token list` just after the revocation shows nothing.
The second check of the credential now follows the body (`TokenThatIsRevokedBeforeItsBodyArrivesIssuesNoOther`). An upload that has begun still completes, as any accepted change does.

## A repeated recovery stalled disks

A recovery continues on its node when its command is killed. A repetition therefore raises the recovery count again, and a node can restart a second time before it is ready.
Such a node dropped the [handover of its log](../../meta/decisions/metadata-journal.md), so it could prove no absence. With two nodes down, the takeover of a disk then waited for them, and NBD handshakes failed after 60 s.

A node that has not opened its log now passes on the handover that it has received. One that has opened it passes its own, whether or not it is ready (`SecondRecoveryDuringTheRestartDelaysNoTakeover`).
Each round below lost etcd and two nodes, killed the command five times, and repeated it until etcd was in use.

| build | rounds | reads that waited for over 25 s | wrong data |
|---|---|---|---|
| before | 16, of which 2 connected while the node was still starting | 2 | 0 |
| after | 16 | 0 | 0 |

By reading, one window remains: a restart after the log has registered its start, and before it has finished opening. Its disks then wait for the missing nodes or `lost_after`, as after a crash of three members.

## The API

| subject | what was tried | result |
|---|---|---|
| isolation | 666 pairs of requests by tokens of `acme` and `default`, with a foreign name or id and with one that does not exist, in paths, sources, snapshots, groups, restores and replays | Both responses of each pair were equal, and none succeeded. The other project's resources did not change. |
| | a foreign operation id, idempotency key, page token of a log and attachment; exports and bitmap bases of another project; a clone of a published image | Nothing foreign was returned. |
| roles | every endpoint with each role, and with a foreign token | as the table of roles says |
| history | a retention of 1 s, then deletions of a disk and a snapshot, a restore in place, 75 s and two collections | All earlier states were readable. |
| quotas | 40 concurrent creations for a quota of 10 during a node's kill, and their repetitions by key; 10 concurrent resizes; restores, replays, uploads and undeletions at the limit | No quota was exceeded, and the disks were exactly those reported. |
| tokens | a revocation during a node's pause; expiry; a reused name of a token and of a project | 401 |
| bad input | 1,058 requests with one unusual value each, malformed bodies and URLs, and writes with limits of 2^64 - 1 | No status of 500 or above. Every invalid value got an error with its field. |
| `--json` | the commands of de1f7e8 on disks and images, and `cluster status`, `gc` and `scrub`, with each binary | No field is missing. Only times, ids, owners and the clusters' own figures differ. |

Errors without a `field` remain for an empty range of a replay, a disk that a group names twice, and an upload of an invalid size.

## Recovery

With the fix above, one cluster went through these steps, and kept its project, tokens, revocations, snapshots, idempotency key and data:

1. Both commands refused the healthy cluster, and changed no file.
2. etcd and two nodes were lost. `reset-etcd` ran twice, and `recover` was killed five times and then ran twice at once.
3. Two former members returned, and counted as down. Then all five returned: the nodes refused them, a revoked token got 503, and `recover` repaired that etcd.
4. `reset-etcd` ran by mistake while the members were only stopped. They started again with their former files.
5. All nodes were killed 0.3 s after the start of a recovery, and the repeated command succeeded.

`cluster up` between `reset-etcd` and `recover` fails only after 120 s, and its error does not name `cluster recover`.

## Dirty bitmaps

149 comparisons used nbdinfo, QEMU and libnbd, directly and through a gateway, in both directions. The history had unaligned writes, trims, resizes, restores, a replay and a kill of the owner, and the sizes were no multiples of 512.
No changed block was reported clean. Nine comparisons flagged an unchanged last, partial block: when the base was larger, or QEMU had rounded the size up. Every invalid base was refused by both programs.

## The changes of tests

By reading, 4e2b448, ef9f0e6 and eab67bf weaken no test. The rollback tests now also delete the journal, as the documented procedure does.
In a90f0f8, two tests whose names end with `ReadsNoOtherRecord` began to call a function that filters its result, so a read of all records would have passed. They now add a record that cannot be parsed.
