# `cluster status` with a monitor credential reported an outage

Date: 2027-01-10. Commit: 911aafb. Status: fixed.

**Found by** a model acting as an operator. A healthy cluster was `unavailable`, with every node down.

**Cause.** A node closes a monitor's connection after the TLS handshake. The command took that for a failed node, and its status lists nodes that do not respond as down.

**Fix.** A command or gateway reads the role in its own certificate before it connects, and refuses a monitor's with that cause. Serving the status to monitors was rejected: it names hosts and directories, and the role is documented to read only metrics.

**Test.** `test_status_names_the_role_of_a_monitor_credential`.
