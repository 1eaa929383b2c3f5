# A gateway with an expired credential opened disks for new clients

Date: 2027-01-09. Commit: e278c6b. Status: fixed.

**Found by** a model testing the clients, with a certificate of a few seconds.

**Cause.** Only the TLS handshake checked the certificate. Each channel inherits its connection's identity, and a connection with a channel never ends.

**Fix.** A server keeps the certificate's expiry time, and afterwards refuses new attachments on that connection. Running clients and resumptions continue, as do relays of nodes.

**Test.** `test_gateway_whose_credential_has_expired_serves_only_its_running_clients`.

**Cost.** None.

**Further connections** to an attached disk still opened, since a server cannot tell their join from that of a returning client. A new flag would be refused by older servers, and could not bind a gateway that has the attachment's secret anyway.
So the gateway refuses them itself after its certificate's end, unless the connection may be a client's return (`test_gateway_whose_credential_has_expired_opens_no_further_connection`).
