# A starved server closed connections just after it had accepted them

Date: 2027-01-10. Commit: a8224c3. Status: fixed.

**Found by** a model that ran 2,000 gateways on one machine. Once, 59 of 40,000 connections were closed after a successful handshake, without a log line.

**Cause.** Read in the code; that run was not repeated. A client has 10 s for all transfers of its handshake, and that time also runs while the server gets no processor.
If the total passed the limit during the last reply, the server closed the connection although the reply had been sent. Timeouts of handshakes are not logged.

**Fix.** The last reply has a timeout of its own, and a completed send counts. An earlier timeout still fails the handshake, which the client sees as such.

**Test.** `SentAcceptanceIsNotFollowedByATimeout`.

**Cost.** A client that does not read its last reply holds its connection for up to 10 s longer.
