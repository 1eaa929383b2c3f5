# TLS records without OpenSSL's copies

Date: 2027-01-10. Commit: c63cdb3. Status: current.

**Problem.** OpenSSL copies each record twice in each direction, and looks its cipher's parameters up by name for every record. On `mixed`, libcrypto and libssl
took 13.5% of the nodes' time, and their copies were much of libc's 10%. [An earlier entry](../measurements/tls-cost.md) had rejected a record layer of our own as unreviewed security code,
and had replaced only the cipher, through an OpenSSL provider.

## Options

| option | outcome |
|---|---|
| a packaged library that encrypts from scattered buffers | We know of none in Debian 12. picotls has such an interface, but is not packaged. |
| kernel TLS | The test kernel lacks it. |
| our own records only between Varve's processes, negotiated by ALPN | Rejected. Any holder of a certificate can send that ALPN, so it protects nothing, and a QEMU without a gateway would have lost the provider's faster cipher. |
| our own records for every peer that has proved a certificate | Chosen. It needs all of RFC 8446, section 5, which is 250 lines. The previous release needs no negotiation, since the bytes are the same. |

OpenSSL still performs every handshake, and keeps the records of TLS 1.2, of other suites, of anonymous HTTP clients and of processors without x86's AES instructions.
So no unauthenticated byte of a stranger reaches the new code, except from an attacker on the path, whose records fail at the tag.

## Details that matter

- The secrets come from OpenSSL's key log callback, the only interface that 3.0 has for them. A server that issued a ticket would have used the first nonce already, so the handover checks that it issues none.
- A record is decrypted into the caller's buffer before its tag is known. Its size is reported only afterwards. The part that does not fit is decrypted in place, and copied by the next receive.
- A requested KeyUpdate sets a flag, and is answered before the next data. A receive thus never queues output. More than 32 consecutive records without data end the session.
- The OpenSSL session is freed after the handshake.
- The reader's expected size now reaches the transport through TLS, so `SO_RCVLOWAT` applies to large messages. It was not measured alone.

## Checks

The unit tests compare the encoder with one that uses only OpenSSL's primitives, flip every bit of a record, and exchange padded data with OpenSSL in both roles across key updates.
`tls_record_fuzzer` gives the same authentic, damaged and malformed records to an OpenSSL server and to the new code, and compares what they deliver. It found no difference in 9,000 inputs.
The cluster tests cover GnuTLS, through QEMU and libnbd.

## Gain

`bench/production --scenarios mixed --erasure-coding`, b511932 against c63cdb3, alternating on a quiet 32-core VM without AVX-512. `perf record` ran for 8 s of each run.

| | before | after |
|---|---|---|
| requests per CPU second | 955, 1,001, 1,036 | 1,145, 1,227, 1,198 |
| nodes and etcd, µs per request | 828, 782, 759 | 690, 648, 661 |
| gateways, µs per request | 219, 217, 207 | 183, 167, 174 |
| write p99, ms | 43.5, 9.3, 9.1 | 7.7, 32.0, 7.7 |

That is 20% more requests per CPU second. The old provider was not active on this processor, since it needed AVX-512, so the gain includes libipsec-mb's AVX2 cipher, and may be smaller elsewhere.
Runs on a machine with a load of 110 gave 759 to 1,452 for both builds, and show nothing.
