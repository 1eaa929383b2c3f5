# An independent test of operations, the rollback check and accepted losses

Date: 2027-01-10. Commit: 706aca0. Status: recorded.

A model that wrote none of this code ran five nodes and five members of etcd as processes, on four shared cores.

## Operations and snapshots

One process wrote a counter to three disks in turn through a gateway. Each round took a group snapshot, checked that it was a prefix of the writes, and restored a random one, in place with `--force` or as new disks.
The command was killed, terminated or cancelled at random. The round then compared all disks with the reported outcome, and checked that an abort had fenced no writer. The retention was 4 s, and `cluster gc` looped.

| run | faults | rounds | cycles | wrong states |
|---|---|---|---|---|
| copies | 33: kills and pauses of nodes, and of up to all members | 161 | 57 | 0 |
| stripes | 33: wiped, rolled-back and killed nodes; replaced, paused and compacted members | 138 | 68 | 0 |
| copies, 500 more lines per list | 47, aimed at the executor or etcd; 18 takeovers of an abandoned operation were logged | 93 | 54 | 0 |

No intent or lease remained, the scrubs were clean, and no node logged `etcd_refused`. The longest write took 7.9 s. Two earlier scripts that restore a snapshot of etcd ended without damage.
By hand, snapshots behaved as documented across expiry, resize, deletion, undeletion, purge and reused names. Lists with CRLF, a BOM, comments and blank lines were applied, and UTF-16 and stray bytes refused.

## More than two losses

An owner that was cut off with two log nodes acknowledged writes for 311 s, and `accept-loss` returned 66 s after the last. No read returned wrong data, and `accept-damage` changed no read's result.

## Bugs

- [`accept-loss` omits streams](../../disk/bugs/accept-loss-omits-unfenced-streams.md).
- [A node stays on an older member](../../meta/bugs/node-without-progress-stays-on-an-older-member.md).
- [Cancelling an unknown operation](../../cli/bugs/cancelling-an-unknown-operation.md).
- [A handshake's timeout hides its cause](../../gateway/bugs/handshake-timeout-hides-its-cause.md).

## Limits and changed tests, by reading

| subject | judgement |
|---|---|
| the third short rollback; three crashed members; paused members beside a lost one; an idle stream's first write | The arguments hold, since the nodes cannot tell the state from one in which going on loses a write. Each test asserts the limit, and the right answer afterwards or with one fault less. |
| a move at an outage; a dead client's write; a failed allocation; a paused node's direct client | No promise is broken, and the tests assert the behaviour. The first is a choice and no necessity: its entry describes a design. |
| etcd's quota | It holds. The test asserts the fold's wait, but not that of writes. |
| gateway restarts | A permitted delay. The test asserts the right reply, but not the wait. |
| two wrong clocks | The limit had dropped the case of clocks that are ahead, which is now stated. No test has that case. |
| a process that reaches only a revoked node | It holds without short-lived certificates. The test no longer covers a command that never ran after the revocation, which is the stated limit. |
| the sampling of `GcRestartTest` | The bounds are unchanged, and a half without samples fails. |
| interrupted `restore-many` | Weaker: a command that ignored the signal passed. `test_each_signal_cancels_a_restore_many_that_cannot_commit` closes that. |
| the reverts of `restore-many` | The mechanism is gone, and the tests of aborts are stricter. None checks that an abort keeps the fence of an earlier restore, but an abort changes only the hold. |
| grants | The cases without etcd have successors for the pushed revocation. A revoked grant is now checked on each server by delivery, so the test of a dead watch has no subject. |
| imports | The import of a remote backing file became a refusal, which is tested. A truncated raw file is refused only with `--size` or `--sha256`. |
