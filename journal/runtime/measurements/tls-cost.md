# The cost of TLS

Date: 2027-01-08. Commit: f1f5624. Status: recorded.

A written block is encrypted and decrypted about five times: gateway to owner, two remote log copies and two or three
store copies. OpenSSL 3.0 computes AES-GCM with 128-bit instructions, at 1.6 µs per 4 KiB; libipsec-mb uses VAES and takes 0.33.

## In af1c1a6

TLS took about a third off the writes per CPU second. These are alternating runs of `cluster init` with
and without `--plaintext`: five nodes of one server thread, five etcd members and the client on one rented
8-core EPYC virtual machine, over loopback. The loads are `varve bench --duration 15s` and `varve bench
--disks 1 --queue-depth 1`.

| 4 KiB writes, three runs | TLS | plaintext | ratio of the medians |
|---|---|---|---|
| per server CPU second | 6,780, 6,850, 6,830 | 10,190, 10,560, 10,510 | 0.65 |
| per second | 37,400, 35,600, 38,400 | 41,000, 43,000, 42,900 | 0.87 |
| p50 at queue depth 1, ms | 1.09, 0.92, 0.95 | 0.78, 0.94, 0.72 | 1.21 |

## Options

| option | outcome |
|---|---|
| another TLS library of Debian 12 (GnuTLS 3.7, wolfSSL 5.5, Android's BoringSSL of 2022) | not measured; it would replace the certificate code too, and we know of no VAES path in those releases |
| kernel TLS | the test kernel lacks it |
| records of our own under OpenSSL's handshake | rejected: a record layer is security code that nobody else reviews |
| an OpenSSL provider that offers only the cipher | chosen: records, nonces, alerts and key updates stay in OpenSSL |

The provider lives in a library context of its own, so libcurl and the metrics server never fetch it. TLS 1.2 makes the cipher
parse part of the record, so that version uses AES-256-GCM or ChaCha20 from the default provider. Two Varve processes agree on 1.3.

## Gains

`micro_benchmarks --benchmark_filter=rpc`, pinned to one processor of a loaded 32-core VM, three alternating runs. CPU µs per
call, of client and server together:

| build | 4 KiB, alone | 4 KiB, 16 per send | 256 KiB |
|---|---|---|---|
| plaintext | 19.6, 20.0, 23.6 | 2.3, 2.4, 2.8 | 56, 56, 70 |
| OpenSSL's cipher | 25.9, 34.5, 36.3 | 4.9, 7.4, 7.7 | 207, 319, 324 |
| the provider | 23.7, 30.0, 31.5 | 3.8, 4.9, 5.1 | 119, 162, 176 |
| and no `SSL_read` without input, no gather buffer per send | 23.3, 23.8, 29.6 | 3.5, 3.6, 5.0 | 130, 164, 176 |

In batches, a hop's TLS fell from 5.0 to 1.2 µs per block, by the medians. The last step's gain is within the noise for large calls.
With the provider, the profile at 16 per send has the cipher at 6.6% of all time, libssl and libcrypto at 8.4% and copies at 4.3%.
OpenSSL copies each record twice in each direction; only a record layer of our own would avoid that.

## Key updates

RFC 8446 bounds AES-GCM at 2^24.5 full records per key. Each side now sends a KeyUpdate after 2^23 records, without asking for the
peer's, so a receive never has to send.
