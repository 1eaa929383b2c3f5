# A full cluster closed a gateway's TCP client instead of refusing its writes

Date: 2027-01-09. Commit: 393b090. Status: fixed.

**Found by** the whole-cluster simulation, which a model ran (seed 9300696 of c67f487).

**How it showed.** The gateway logged "cannot check again whether the client is still connected". The real binary did so too, without any fault: after another
connection had opened, a client sent a trim and six writes at a time to a full cluster.

**Cause.** The gateway replies to writes in order, so refusals wait behind an earlier write or trim that is not yet durable. Each refusal also costs a resumption, and
after each the owner [probes the client](../../disk/bugs/abandoned-write-surfaces-between-reads.md) if the disk has a newer attachment. A TCP client can take four probes between two replies.
The gateway also reset its count of probes at a refusal that it still held.

**Fix.** After a refusal the gateway resumes once, and sends no later write until the earlier ones are complete. It resets the count only at a reply that goes to the client.
No probe is skipped, and the owner is unchanged.

| rejected | why |
|---|---|
| Resume only once the earlier writes are complete | The owner ignores the old connection, so reads would wait for those writes. |
| Reply to the refused write out of order | The session and the gateway complete writes by one durable sequence, and would both have to change. |

**Since [the gateway has its own front end](../decisions/request-path.md),** a refusal goes to the client at once, out of order, and later writes no longer wait for earlier ones.

**Not covered.** The one resumption takes a probe, so it counts among the [five takeovers of one write](takeovers-use-up-client-probes.md).

**Tests.** `TcpClientGetsEveryRefusal`. `ReadDoesNotWaitForTheTrim` guards against the first rejected option. `RefusalBesideAStalledTrimKeepsTheClient`, formerly `HeldRefusalDoesNotResetTheProbeCount` fails with the former reset, which closes the client.

**Cost.** A write or trim behind a refused write waits until those before the refusal are durable. Not measured.
