# Nodes that ran without a device denied its objects

Date: 2027-01-09. Commit: 2699c53. Status: fixed.

**Found by** a model reading the code, and reproduced in the simulator.

**Symptom.** After a passing fault, three nodes had each left out a device. Reads of the objects on those devices were `EIO`, and a scrub would have named their disks as damaged, although a restart brings them back.

**Cause.** Such a node answered like one that had lost the objects for good.

**Fix.** It sets a bit in its responses. As beside a lost node, a search or a listing of fragments then proves no absence, so the read waits. That ends when the node restarts with the device, with its replacement, or without it in `data_directories`.

**Test.** `ExcludedDeviceTest`.

**Cost.** A bit of the response header, from cluster version 2 on, which older nodes ignore. While any device is left out, a read of a block that is really gone waits instead of failing,
a scrub cannot name its disk, and undecodable stripes stay. Not measured.
