# A gateway kill during an exchange could fail both connections

Date: 2027-01-09. Commit: d9d20c9. Status: fixed.

**Found by** a model reading the gateway.

**Symptom.** None was seen, since the window is a few stores. A test that makes the first of those stores in a dead gateway's replay buffer shows it.

**Cause.** Two connections of a process exchange their attachments in two replay buffers. A kill in between left an id with another's secret or request number, or both buffers with one id.

**Fix.** The next gateway takes the secret from the attachment's file, and gives the second connection with the same id the writer's attachment. The acknowledged number is zero while the id changes.

**Test.** `test_both_connections_outlast_a_gateway_that_is_killed_during_their_exchange`.

**Cost.** None.
