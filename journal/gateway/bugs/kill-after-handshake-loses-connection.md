# A gateway that was killed just after a handshake lost that connection

Date: 2027-01-10. Commit: b2a8427. Status: fixed.

**Found by** a model that read the code (KI-75). There were three windows.

| window | fix |
|---|---|
| The gateway sent the last reply of a handshake, and only then gave the connection to the keeper. | The reply is the first output of the replay buffer, and leaves after the keeper has the connection. The kernel counts the sent bytes in that buffer, so the next gateway sends exactly the remainder. |
| A keeper that could not send its list to a dead gateway closed that socket, with the gateway's connections still queued in it. | It shuts the socket down and receives until the end. It also continues after `ECONNRESET`, which a Unix socket reports before its queued messages if the peer left any unread. |
| A keeper without connections ended although the next gateway waited in its backlog. | It checks the listener first. |

**Rejected.** Giving the keeper the connection before the reply, without storing the reply: the next gateway could not tell whether the client still awaits it.

**Tests.** `test_connection_outlasts_a_kill_just_after_its_handshake`, and `test_keeper_takes_the_connections_of_a_gateway_that_died_before_it_was_accepted`, which pauses the keeper.
The third window and the `ECONNRESET` have no test.

**Cost.** While no keeper can be started, each handshake waits 2 s. A keeper outlasts upgrades, so one of an older release keeps the last two windows until it ends.
