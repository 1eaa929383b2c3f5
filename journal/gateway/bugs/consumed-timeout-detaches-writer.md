# A running writer counted as closed if its connection timed out under a blocked reply

Date: 2027-01-09. Commit: 80d4701. Status: fixed.

**Found by** a model reviewing the fix of [lost connections](lost-connection-detaches-writer.md).

**Symptom.** A QEMU on TCP was cut off during a read of 8 MiB until the server's retransmissions timed out. `disk restore --in-place` then needed no `--force`,
and the VM reconnected and wrote over the restored state. It happened on the owner, through a relay, and on a gateway's TCP port.

**Cause.** Linux reports `ETIMEDOUT` to one call. If the pending send took it, the receive returned 0, as after the client's FIN.

**Fix.** After the end of the stream or `EPIPE`, a socket reads `TCP_INFO`. If the connection is closed and has an unanswered retransmission or probe, the operation fails with `ETIMEDOUT`.

**Rejected.** Keeping the first error in the socket: the receive can complete before the send's result is handled.

**Test.** `EveryOperationReportsATimeoutThatABlockedSendHasConsumed`. The gateway's socket uses the same function, and was checked by hand with a packet filter.

**Cost.** One system call at the end of a connection; not measured. A client whose reset answers a retransmission can count as still attached.
A connection that an administrator destroys on the server (`ss -K`) under a blocked send can still look like the client's close; that was not tested.
