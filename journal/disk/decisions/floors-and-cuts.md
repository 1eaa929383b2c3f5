# Order the writes of a VM's disks with floors, and select states with cuts

Date: 2027-01-10. Commit: 1e8a2c2. Status: current.

## Problem

A restore of several disks to one time [could give a state that never existed](../bugs/restore-of-several-disks-broke-write-order.md). [The docs](../../../docs/groups.md) describe the mechanism.

## Options

Only the chosen option was built. The others were rejected by argument, or by a mutant of `spec/group_order.pml`.

| option | verdict |
|---|---|
| Better clock synchronization | It makes the bug rarer, and any step of a clock brings it back. |
| Delay each acknowledgement by the clock error | It adds milliseconds to each write, and still depends on a bound. |
| One owner or one log per group | The group must exist before the writes, and its disks cannot be balanced. |
| One floor per gateway | One wrong clock would spread to every VM of the hypervisor, and through their other disks to other hypervisors. |
| A floor per client process, as in a hybrid logical clock | Chosen. |
| Learn the floor in the handshake | A migration's destination connects while its source still writes. The model's mutant fails. |
| One pass, which makes the owner stamp later writes above the time | A next owner has forgotten it. The model's mutant fails, also for the current state. |

## Choices within the design

**The floor is a command of its own, not a field of each write.** The first plan negotiated an option that lengthened every write and reply. A separate 28-byte command needs no change to either parser,
passes through relays unparsed, and is sent only when the floor is above what that owner has already reported or received. A VM with one disk sends it once per connection. Only the first reply of each group
of acknowledgements carries a timestamp, in 16 bytes, so the owner computes one keyed checksum per disk and batch at most. It verifies one only for a floor over 1 s ahead.
The gateway's test before each write is one atomic load. The cost in CPU time has not been measured.

**A refresh reads only disks that have not yet acknowledged a write through this gateway process.** That reply already covers the disk's earlier writes, and a write through any other gateway would fence the session.
A process with one disk needs no refresh. First writes that arrive together share two rounds. A round that began before a write arrived does not count for it.

**A refresh also reads the disks that the former gateway's records list for the process.** If the keeper has ended too, QEMU reconnects to each disk separately, and can write one before another has returned.
The model lacks this case, since its guest always has both disks. The gateway joins the recorded attachment for that one request. A floor also outlasts its process's last session, for the 4,096 latest such processes.

**A lead is recorded in the disk's record, not in `clock/errors`.** That key has 256 periods for the whole cluster, and merges the oldest into periods that concern all disks. A client can obtain a valid checksum
for a time 0.999 s ahead, and present it to an owner whose clock is 2 ms behind. It could have filled the key, and made times ambiguous for other tenants. In the disk's record it harms only itself, and
the clock code gains no case. Each record extends 10 s past the floor, so a lasting lead costs a disk one etcd write in 10 s.

**A floor with a wrong checksum is ignored, and its writes count as having no floor.** Refusing the write would turn a replaced key, as after a rebuild of etcd, into I/O errors.

**A cut does not acquire unowned disks.** It reads their heads, before the owned disks in the first pass and after them in the second, so no hold lasts through those reads.
A request names one disk and lists the others of its stream, which reuses the takeover, relaying and retries of other owner requests. A disk that has left the stream is asked for alone.

**A time over 1 s ahead of an owner's clock is refused as the future.** The first pass moves later timestamps past the time, which would otherwise be an unrecorded lead.

## Wrong guesses

The gateway first delayed refreshes from its start until its keeper had listed the kept connections. A keeper that is paused, or cannot be started, would then have blocked the first write of every new VM.
The keeper's list is resumed within one iteration of the event loop, so the delay now covers only that.

The first test under faults left a failed node down until the writes had resumed. In 12 of 450 runs they never did: it was the third restart within a few seconds, and the recovery of its stream rightly waited for it,
since each restart may be a rollback. The node now returns after 2 s.
