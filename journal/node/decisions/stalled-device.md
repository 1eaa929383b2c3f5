# A successor process leaves out a stalled device

Date: 2027-01-10. Commit: 8cbda575. Status: current.

**Problem.** A node leaves a device out by restarting. But a process can neither exit nor call `execve` while one of its threads waits for the device, so one stalled device of twelve made the whole node lost (KI-45).

| option | verdict |
|---|---|
| Reopen the store within the process | Every task of the store would have to be cancelled while the kernel holds its buffers, and server loops read the store's files directly. |
| Stop the threads with a signal, then fork | A thread can block the signal or be created meanwhile, and a fork copies the page tables of a large process. |
| Fork, and exit | The stalled thread keeps the descriptor table, and so the ports and the locks of the working devices. |
| **A child that shares the memory and the descriptor table, and kills its parent** | Built. `SIGKILL` guarantees that no thread runs again, and the child can then release what they held. |

After half of `lost_after` the child does this, without allocating:

1. It kills the parent, and waits 1 s for the system calls that are in progress on working devices.
2. It unmaps the io_uring rings. A mapping keeps its ring alive, whose pending requests hold the listeners and the `flock` of each file with I/O in flight.
3. It shuts down and closes every descriptor, except those on a stalled device. Closing a deleted file there could block. The directory's lock also stays, so no process can use that device until the old one is gone.
4. It executes the program, which leaves those devices out without a probe, and frees the old heap with `process_mrelease`.

To the cluster this is a crash and a start without a device, so no rule is new. The start still waits for the `flock` of every file on the other devices.

Under 300 requests/s, with `lost_after = "20s"`, the successor served 1.5 and 1.7 s after the kill, without and with the log on the frozen device. The longest stall was 1.6 s, both histories were correct, and the old process kept no anonymous memory.

## Limits

- Linux can block an event loop in the submission of a write to a frozen file system. That loop keeps its ring. If the ring also has a request on a working device, the successor waits for it, and the node is lost as before.
- A rename or an unlink on a working device that takes over 1 s could end after the successor has started. A device that slow also delays the successor's probe.
- Process 1 of a pid namespace ignores its child's signal, so it is not replaced.
- The test freezes ext4 on a loop device. No real controller was stalled, and the restart by systemd follows from its documentation.
