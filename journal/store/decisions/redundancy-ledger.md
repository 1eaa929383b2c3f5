# One record of redundancy

Date: 2027-01-10. Commit: 0179776. Status: current.

## Problem

Eight functions answered "may this be the third loss?" from a counter per partition, four versions and three flags. The counter did not say which nodes it had counted, and stripe groups had no history at all.
Each fix added a case, and eight known issues remained: the health was `degraded` while reads waited and history expired, `unavailable` after repaired losses, and `ok` after three losses of a stripe group;
`node remove` asked for `--force` within two losses; and returned fragments stayed for ever.

## Design

An object is acknowledged on distinct nodes, its witnesses. `store/ledger` gives each partition and stripe group a debt for each possible witness that is absent, has lost data, or has yet to hand off its fragments.
`evaluate_redundancy` counts the missing witnesses against the parity. [The architecture](../../../docs/architecture.md#the-redundancy-ledger) has an example.

- **A partition's debt is cleared** when every holder has copied its objects under a later table. With at most two debts, each object has an intact witness, which has then made three copies.
- **A group's debt is cleared** when the members of its fragment indexes have published that they have a fragment of every stripe. A member that is still the witness of another index does not count, because witnesses must stay distinct.
- **Debts beyond the parity stay** while one of their nodes may return. In a partition they become *stranded* once the rest is repaired: the objects that only those nodes have are not exposed to later losses.
  A stranded debt that changes reopens them all. A group has no such state, since the remaining fragments of an undecodable stripe are on present nodes.
- **More lost data than the parity makes a group suspect.** A conclusive check of references that finds no damage ends that, for a stripe group only once its undecodable stripes are gone.
- **A device that is left out is an absent witness.** While any object may lack a witness, every lost node and every node with a left-out or returned device also needs `--force`, since it may have a stale copy.

## Options

| question | chosen | rejected, and why |
|---|---|---|
| where to store it | a key of its own, written with the table | In the table, each cleared debt would be a new version, which restarts every repair and sends the table to all nodes. Three debts in all 4,096 partitions take under 25 KB, and no other node watches them. |
| a loss that races with an update | The ledger has the table version that its last update read. A report compares the table's revision, so all earlier ones were seen, and later ones are added again. | Report numbers need a counter per node. `store/last_loss_report` covered only the losses of a start. |
| who clears debts | only the controller, after adding the new ones | If the status cleared them from live reports, the health could be `ok` before etcd knew, and the next loss would count as a third. A status request instead makes each node publish its progress. |
| counting the missing witnesses | the lesser of distinct nodes and distinct fragment indexes | Nodes alone count a member and its successor twice. A maximum matching is exact, and was not needed by any scenario. |
| a table of the previous release | derived at the first update, assuming the worst where a repair is incomplete | A migration at the health `ok` alone would never run on a degraded cluster. |
| whether a miss is `EIO` | unchanged: only if every node that is not removed denies having the object | The ledger could excuse a lost node without debts. But a miss in a group with spare losses proves a loss that the ledger does not know, and that node may then have the only copy. |
| the refill guard | keeps its own list; the ledger ends a refill | It must order starts while no controller runs. |

A fragment put that a new table overtakes now fails. A comparison under that table could miss the fragment, and clear the debt of its holder.

## Checks

`PlacementModel` runs the real controller and status over nodes that are only sets of copies. It stops, loses, wipes, damages, drains, adds and removes any number of nodes, delays the controller's commit, and runs repairs in part.
After each step, every object must survive the destruction of any k nodes if the ledger says k, must not depend on a node that may be removed, and must be suspect if it is gone.
`LedgerGroundTruthTest` asks the same of real store nodes in the simulator.

| run | result |
|---|---|
| the model, 1,200 seeds of 100 steps | passed |
| the model without one of the ledger's four rules | failed at seed 1, 1, 1 and 7 |
| the simulator, 104 seeds of 16 faults | passed |
| the simulator, if awaited nodes lose their debts | failed at seed 3 |

No Spin model was written: these run the code itself.

## What was wrong at first

- Only lost nodes with debts were protected. Seed 19 of the model removed three members of a group, whose stripe was still decodable through a fragment on a node that had been lost and replaced long before.
- The import took a group for empty if one member saw no decodable stripe, which is also so when three members are lost.
- No debt was cleared with fewer than three nodes, so the only old node stayed needed after a new one had its objects.
- A member remembered unrecoverable fragments after collection had dropped their stripes, so a suspicion never ended. It now compares such a group once per cycle.
- Before version 3 the controller imported the ledger in each update, and wrote a new table for each imported suspicion. A rolling upgrade of seven real nodes ended at table version 74.
- The estimate of a repair's bytes was 42% of the truth in a small store, because an index page spans partitions that the node does not hold. Its test had passed only while the entries were still in memory.

## Where it is conservative

- A former member that reports a loss keeps its debt until its successor has every fragment. While that successor is full, the health stays `degraded`.
- Three absent holders of a partition count even if fallback puts never shared all three. If they are in one failure domain, they need `--force` but cause no outage.
- A group whose losses exceed its parity counts even if it has no stripe, unless narrowing has emptied it.
- Before cluster version 3, a member that has yet to compare its group counts as having lost data if the cluster has ever had a loss. An upgrade by a full stop is then followed by a check of all references.

Damage that no node has found is in no debt. The scrub and the sweeps remain the defence against it.
