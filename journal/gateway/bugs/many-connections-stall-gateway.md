# One process's connections to one disk stalled a gateway's other clients

Date: 2027-01-09. Commit: 1c92ad5. Status: fixed.

**Found** by a model testing d9d20c9, which caused it. Opening 256 connections to a shared disk took 93 s of the gateway's CPU time, and another client's writes up to 1.5 s. After `disk reconnect` the idle process cost 72% of a core.

**Cause.** Each handshake and each sweep listed a group once per member, and each listing read `/proc/PID/stat` once per member. Readers had one such read per file.

**Fix.** A pass visits each group once, and checks each process once. Members are matched by their recorded process id and start time. The same run takes 0.3 s to connect, and 2% of a core when idle.

A handshake still takes time in proportion to the gateway's files, and a return makes one `sock_diag` query per lost socket of its group that is still open. Thousands of those were not measured.

**Test.** `test_gateway_checks_a_process_once_for_all_of_its_connections`.

**Cost.** None.
