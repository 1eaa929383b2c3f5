# `node remove` accepted running nodes whose left-out devices held last copies

Date: 2027-01-09. Commit: c4ea98c. Status: fixed.

**Found by** a model testing the guards of the store.

**Symptom.** The second device of three of six nodes became read-only, and they restarted without it. All three were removed without `--force`. Blocks that those devices still had were lost, with both layouts.

**Cause.** Only reads and listings knew of a left-out device. For the guard, the nodes were usable and their repair had ended.

**Fix.** The inventory says so, also while the node is down. Such a node is protected while three nodes are absent or lack a device, or one of its partitions has had three losses in one repair.

**Test.** `ThreeNodesWithExcludedDevicesAreNeededUntilOneHasItAgain`.

**Cost.** An optional field, which nodes of an older release do not send. The rule ignores when the devices failed, so three that were repaired in turn also need `--force`, or their removal from the configuration.
By reading, it misses a left-out device whose stripes lost two other fragments to emptied nodes that share no partition with it.
