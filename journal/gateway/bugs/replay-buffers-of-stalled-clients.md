# A gateway stored 192 MiB for each client that read no replies

Date: 2027-01-09. Commit: c6ca464. Status: fixed.

**Found by** a model reading the gateway's code.

**Symptom.** Four clients that left a reply unread and went on writing made the gateway take 764 MiB of their requests.

**Cause.** The session releases a write's buffer space when the owner acknowledges it. The replay buffer keeps the request until its reply is stored, which
waits for the earlier send.

**Fix.** While a socket's output is blocked, its stored requests beyond 256 KiB take a budget of 256 MiB that all clients share. Not reading at all in that
state was rejected, since a client may send a large write before it reads an earlier reply.

**Test.** `test_gateway_stores_few_requests_of_clients_that_read_no_replies`.

**Cost.** While stalled clients hold the budget, another client's large writes wait until it has read its replies. Speed was not measured.
