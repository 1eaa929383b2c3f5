# Three short rollbacks shorten the log unnoticed (open)

**Found by** a model reading the documented limits.

**Symptom.** All three holders of a batch are rolled back to within 2 s of their high-water marks, and the writer and the other members restart. Recovery ends the log before the batch, and reports no loss.

**Why no log node can notice.** Every device and etcd are then in the state that they had before the write, which a crash at that moment leaves too. Only a client has evidence. Writing a record to all five members, or to etcd, before each
acknowledgement would give some, but writes would then stop with one node or etcd down. Members that have not restarted do remember the last acknowledged batch, and recovery then waits.

**Test.** `ThreeShortRollbacksAreNoticed`, expected to fail.
