# A TLS 1.2 connection never replaced its key

Date: 2027-01-10. Commit: 911aafb. Status: fixed.

**Found by** a model reading the code. TLS 1.3 sessions update their key after 2^23 records. TLS 1.2, which NBD requires of a server, has only renegotiation, which is disabled. A VM's connection could pass the limit of AES-GCM.

**Fix.** With TLS 1.2 the server now prefers ChaCha20-Poly1305, which has no such limit. A client that offers only AES-GCM is served, and its connection is closed, with a warning, once the server has sent 128 GiB, the bytes of 2^23 full records.
The key of the other direction is the client's to limit, as in TLS 1.3.

**Rejected.** Refusing AES-GCM in TLS 1.2 would lock out clients that have nothing else. Renegotiation was the source of [an earlier bug](tls-alert-queue.md).

**Tests.** `OnlyAesGcmEndsATls12SessionAtTheLimitOfItsKey` and `test_nbd_speaks_each_tls_version_and_ends_with_close_notify`.

**Cost.** ChaCha20 is slower than AES with hardware support; this was not measured. Varve's own connections and current clients use TLS 1.3.
