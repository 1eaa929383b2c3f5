# The steps to grow a disk failed on an idle VM

Date: 2027-01-09. Commit: 056a152. Status: fixed.

**Found by** a model testing the gateway with QEMU 7.2.

**Symptom.** After `disk resize` and `disk reconnect`, `virsh blockresize` failed with `Cannot grow NBD nodes` until the guest made a request.

**Cause.** QEMU reads its socket only while a request is in flight, so it reconnects, and learns the size, only at its next request. A block resize is none.
The page lacked that step.

**Fix.** The steps include a read. A server cannot make an idle QEMU reconnect, so no code changed, and the former steps still fail.

**Test.** `test_documented_steps_grow_the_disk_of_an_idle_qemu`, which reads through the monitor.

**Cost.** One more step.
