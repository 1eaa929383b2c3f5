# TLS 1.2 alerts took memory without bound, and RPC accepted TLS 1.2

Date: 2027-01-09. Commit: c6ca464. Status: fixed.

**Found by** a model testing the runtime.

**Symptom.** 32 MiB of empty `ClientHello` messages on one connection made a node grow by 530 MiB.

**Cause.** OpenSSL refuses each renegotiation with an alert, which only the next send drained. RPC shared the minimum version of NBD.

**Fix.** A session ends at 256 unsent alerts, on every port. An RPC server closes a connection below TLS 1.3 before its preamble.

**Test.** `RenegotiationRequestsEndTheSession` and `test_rpc_ports_refuse_tls_1_2`.

**Cost.** None: all releases use TLS 1.3 for RPC.
