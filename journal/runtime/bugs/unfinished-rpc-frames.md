# A credential without grants could exhaust a node's memory through an RPC port

Date: 2027-01-09. Commit: c6ca464. Status: fixed.

**Found by** a model testing a secured cluster.

**Symptom.** 48 connections that each left out the last byte of a 40 MiB frame made a node hold 2 GiB.

**Cause.** The server buffered a body before it charged the request, and without a timeout. Each connection could also queue 64 MiB of responses to pings.

**Fix.** A request is charged at its header, and a body without progress for 10 s closes its connection. That alone would let a hypervisor hold every permit, so
a connection of the role `client`, which may only ping, ends after 16 KiB or 10 s. The same case now takes 1 MiB, and 480 connections of a trusted peer take 1.0
GiB, the documented limit.

**Test.** `UnfinishedBodiesCountAgainstTheLimitUntilTheirTimeout` and `ClientRoleCannotSendALargeBodyOrQueueManyResponses`.

**Cost.** A timer per body that arrives in pieces; not measured. Stalled nodes or administrators can hold a listener's permits, 10 to 20 s each.
