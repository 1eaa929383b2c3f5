# The refusal of `disk move` named a relaying node as the client to stop

Date: 2027-01-09. Commit: 14b7053. Status: fixed.

**Found** by a model testing [that refusal](closed-fenced-reader-blocks-writers.md), with a client that was connected to another node than the owner.

**Cause.** The owner knows only the peer of its socket.

**Fix.** The message says that the peer is a client, or a node that relays for one. It still does not give a relayed client's address, which would need a change of the protocol.

**Test.** `test_refusal_of_a_move_says_that_its_peer_may_be_a_relay`.

**Cost.** None.
