# An independent check of attachments and floors

Date: 2027-01-10. Commit: f2a88ea. Status: recorded.

A model that wrote none of the code read it, and then used it with QEMU 7.2, `qemu-storage-daemon`, fio, libnbd and `nbdcopy`, on five nodes on one machine.

## Runs

| run | result |
|---|---|
| Six QEMUs with two disks each: plain and named, on a Unix socket, a gateway's TCP port and a node. They migrate, abort migrations, restart, are killed, and have their disks or group restored by force. Meanwhile gateways, keepers, nodes and etcd are killed or paused, and disks move. Reads are checked against the acknowledged writes. Seed 1 ran for 150 s before the fixes, and seeds 2 to 5 for about 200 s each after them. | 97,000 writes, 205 migrations and 327 forced restores. No fenced write succeeded, no read was wrong, and no running VM failed. |
| The first run of seed 2, which those figures omit | It stopped after 140 s, because [a gateway had ended](#a-gateway-that-ended-without-a-message). |
| fio with verification through `qemu-storage-daemon`, while the owner, the gateway and the keeper are killed | No error, with a plain name and with a named attachment. |
| A rolling upgrade from de1f7e8 under fio and a dozen QEMUs, with readers, lost connections and a migration that spans it | No running client failed, a fenced one stayed fenced, and no record remained. |
| Migration there and back with two TLS credentials | As documented: after a lost connection, the way back needs `disk unblock`. |
| `group restore --time` after a gateway's restart, the loss of its keeper, and a migration, with one disk 0.95 s ahead | Plain names kept the write order. [Named attachments did not](../../gateway/bugs/join-needs-first-secret.md). |
| 15 invocations of stock tools, on four routes, with and without `--shared` | [`nbdcopy` failed](../../gateway/bugs/probed-libnbd-fails-at-shutdown.md) on one route. |
| The quick starts of this README and of de1f7e8's | Both work. The new one failed in a directory with a space in its path, so its socket path is now relative. |
| 46 scripts that show earlier bugs | 36 pass. Five show waits that are documented limits. The other five stop at an intended refusal or omit a documented step, and pass once adapted. |

It also found [four smaller bugs of named attachments](../../gateway/bugs/named-attachment-leftovers.md).

## Concurrent handshakes

A gateway ran the handshakes of one origin and name one at a time, although readers revoke nothing. Those of an image or a numbered state now overlap (`HandshakesOfTheReadersOfOneStateOverlap`).
These are the seconds for 800 connections from one process, 200 at a time, each measured once on a loaded machine:

| export and route | de1f7e8 | before | after |
|---|---|---|---|
| image, TCP port | 1.8 | 26.1 | 1.6 |
| image, Unix socket | 1.6 | 19.2 | 1.6 |
| shared disk, TCP port | 1.0 | 12.5 | 12.3 |
| shared disk, Unix socket | 1.5 | 12.2 | 9.1 |

A shared disk's handshakes still take turns, since the gateway's record does not say that a disk is shared.

## Tests that the attachments deleted

Most of the 70 or so tested the former inference, and `ReturningClientTest` is as strict under the new rule. Three promises had lost their test, and have one again:
a process returns once its revoked grant is restored; the next gateway completes an interrupted detachment; a restore needs `--force` after the gateway's network namespace has changed.
These remain weaker:

- A client cannot reconnect while the gateway cannot write its state directory. The changelog says so.
- A gateway with an expired credential can still join an attachment whose secret it has, so its test now opens another disk.
- No test counts the gateway's reads of `/proc` per process.
- `test_running_clients_keep_their_fences` needs a build of de1f7e8, and is skipped without one. It passed here.

## A gateway that ended without a message

In seed 2, a gateway on a TCP port was paused for about 2 s while its QEMU migrated away and its named attachments were detached. It then refused connections, and its process was gone.
Its log has no message, the kernel's has no fault, and the harness did not keep its exit status. The cause is unknown.
It did not recur in 72 rounds of just that sequence, in a second run of the seed, or in two runs with 90 pauses of gateways.
A stack overflow would end it like that, since the crash handler has no stack of its own. So would a signal from outside: that run was in the background, and the shell that had started it ended at about that time.
