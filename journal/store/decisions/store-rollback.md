# Every restart of a store node may be a rollback

Date: 2027-01-08. Commit: fdfb538. Status: superseded by [durable offsets](durable-offsets.md).

## Problem

A busy node was stopped, copied, resumed, and put back 250 ms later, after a fold, while its server was killed too. The
write mark in etcd was older than the copy, and the only other witness, the server's memory, was gone. The health was
`ok`. After two other nodes were wiped, 17 to 32 of 256 acknowledged blocks were lost. The simulator had missed it twice
over: it seldom killed the witnesses, and it ran a scrub, which copies what is missing, before counting a node as repaired.

## Options

None but the last was built.

| option | why not |
|---|---|
| Compare whole partitions after each restart | 20 G probes per node at the customer's size, and each keeps garbage for a cycle. |
| Publish the mark before every reply | 50 commits a second on 200 nodes are 10,000 etcd writes a second, on the path of large writes. |
| Digests per partition | Replicas differ honestly: they sweep at different times, and their mark filters have different false positives. |
| Record the marks with each root | Large writes rely on a put without any etcd transaction. |
| Peers list what they stored in the last minute | A clock would decide safety: a paused client can deliver a put's third copy an hour after the others. |
| **Peers list the puts since a logical timestamp** | |

## Design

1. Nodes tell clients the newest etcd revision that they know. A put or retain carries one such **timestamp** in all its requests.
2. Every 10 s a writing node publishes its write mark with a **comparison start**, the timestamp of at least 10 s ago. From
   then on it answers an older put only once etcd has its mark. So each copy is behind the published mark, where a rollback
   causes a full repair as before, or belongs to a put from the comparison start on.
3. A restarted node publishes that start before it listens, and the controller stamps its partitions. The existing
   rules do the rest: puts routed by the older table are refused, and the partitions count as under-replicated until
   every holder has probed the owners with its recent objects. Nothing waits for that, so all nodes can restart at once.
4. New objects are found in the packs, from a write mark that the **put journal** saves every 10 s.

Three cases were not obvious, and each has a rule.

| rule `store.` | without it |
|---|---|
| `restart_is_compared` | The loss above. |
| `journal_duplicates` | One owner has swept a block and two have not. Written again, it is new only on the node that is rolled back. So duplicates of old objects are journaled, at one shared sync. |
| `old_put_awaits_published_mark` | A late third copy is older than what the peers list. |
| `repair_awaits_published_mark` | Repaired and handed-off objects are recent on no peer. A sender therefore ends each step by having the receiver publish its mark, and repeats the step if the receiver's process has changed. |

A journal that is damaged, shorter than needed (64 files, ten minutes), or discarded on a full device makes its node
compare whole partitions, which is slow and safe. Until cluster version 2 every put waits for the mark, and the first
start after the upgrade compares everything.

The periodic publication fell from twice a second to once in 10 s, and the one after an idle period is gone.

## Checksums

A guest can choose a block whose CRC32C does not change when a sector of it is zeroed. After a power loss such a torn record
would pass recovery on all three nodes, the repeated put would be deduplicated against it, and the block would be lost.
A keyed checksum per record would cost 0.5 µs per copy and protect only new packs. Records already have a non-linear
checksum, their name, so recovery verifies the SHA-256 of the last extent, the only one that can be torn. So do the scrub,
and repair, which would otherwise spread a bad copy. Pack directories and index runs have no such name, and use the
[keyed checksum](../../log/decisions/keyed-checksums.md) with the store id.
