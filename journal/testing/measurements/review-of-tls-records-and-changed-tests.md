# A review of the TLS records and of the changed tests

Date: 2027-01-10. Commit: 5f85443. Status: recorded.

A model that wrote none of the code reviewed the changes since b511932. It found no loss of data and no flaw in the security of the TLS records.
It found two defects, two tests that depend on timing, one weaker promise and a few cases that tests no longer cover.

## Defects

| defect | evidence | proposed fix |
|---|---|---|
| `cluster reset-etcd` takes a stalled etcd for a lost one, since each node probes it for only 2 s. | With all members paused for 3 s, it exited with 0 and started an empty etcd for a `cluster up` cluster. It needs no `--yes`. | Refuse while a majority of the members accept connections and have their data, or probe for much longer. |
| The record layer ignores `max_fragment_length`, which OpenSSL has accepted in the handshake. | `openssl s_client -maxfraglen 512` fails with "data length too long" at the first large response. | `TlsSocket::finish_handshake` leaves such a session to OpenSSL. |

## Timing in the tests on real processes

| test | verdict |
|---|---|
| The refusal of a recovery for a working etcd | It fails if etcd stalls for 2 s, by the first defect. Repeating it on a fresh cluster removes that. |
| `test_commands_of_the_api_page_rewind_a_vm` | The page's function `call` ignored the status 202, so a change of over 10 s failed it. A repetition with one `Idempotency-Key` passed, also with a forced 202 for each change. |
| `test_gateway_does_not_resend_over_newer_writer` | No race was found. Its scenario passed with the gateway paused for a further 0.5, 1.2, 3, 8 and 25 s. |
| The tests that count stored bytes or striped blocks | An automatic cycle could convert copies during the count. None started in 80 s after a change of layout, and the check of the fixture of format 1 converted none of its 84 blocks. Two late members can still turn a stripe into copies, as before. |
| `test_gateway_stores_few_requests_of_clients_that_read_no_replies` | No way to hang was found after 957dfe7, and it passed 12 runs. A probe on a Unix socket waits for no output, a write reserves no space for its reply, and 4 MiB of pending writes are below every limit. The build of the recorded timeout, 62b1054, lacks that fix. |
| The others | No race was found by reading. The new files passed one run. |

## The TLS records

They were read against RFC 8446.

| subject | verdict |
|---|---|
| Nonces | Each record takes one, and each direction has its own key. The counter restarts only with a new key, after at most 2^23 data records. OpenSSL's session is freed at the handover, and has sent no ticket. |
| Order, cancelled sends | One flag excludes sends and alerts from each other. A cancelled or failed send leaves it set, so no record follows a gap. |
| Plaintext before its tag | It reaches the caller's buffer, but only beyond the returned size. The type and the padding are read after the tag. |
| Key updates | They may be fragmented, and must end their record. A requested one precedes the next data. |
| Alerts and bounds | They follow the RFC. The end of the transport without `close_notify` is an error. More than 32 consecutive records without data end the session. |
| Threads | The thread's staging buffer is empty at each suspension, so a socket keeps nothing of its former thread. This was only read. |

On a secured cluster of five nodes, 48 MiB passed intact through `nbdcopy`, `qemu-img compare` and a gateway. An NBD client on OpenSSL ran 11,280 verified requests of up to 2 MiB with random padding and 5,571 key updates,
and 20 more updates behind a blocked reply of 32 MiB. `openssl s_client` worked on the API's port with padding, both kinds of key update, ChaCha20 and TLS 1.2.
A wrong tag, an oversized record, an empty one, a plaintext alert and a late `change_cipher_spec` each got the expected alert.

## Strictness of the changed tests

These verdicts come from reading.

| change | verdict |
|---|---|
| 2d95caf, `GcRestartTest` | As strict. The baseline is sampled like the later values, and the separate limits on peaks are unchanged. |
| 1b1616c, three fill levels | The repair test is stricter, since a repair now runs. The other two still reach three full nodes. They no longer cover the return of a node after all five others have filled, which the former level now causes. |
| 26c5a50, concurrent removals | As strict for data, which it reads after each round. It no longer requires two removals to succeed in the first round. |
| 63d0095, cancelled restores | As strict, with another obstacle to the commit. |
| 880abbd | The test of restarts is stricter. The test of a handoff still runs, but no longer shows that a rule is necessary. |
| 988a874, 03a5593, stripes | Stricter overall: three expected failures pass, and absent members must drop their fragments too. The deleted rule tests belong to deleted messages, and each `stripe.` rule is named by a test. The compaction with an absent member has 15 survivors instead of 25, also with one member down. |
| The gateway's memory | Different. It measures shared memory after 512 MiB of completed writes, but no longer that the gateway stops reading from a client that outruns the cluster. The documented 160 MiB for that case lack a test here. |
| The gateway's fencing | As strict: it expects the same errors and the same sequence. |
| The gateway's refusals | As strict for each request's result. The order of the replies has changed on purpose, which NBD allows. |
| 290f81f, old blocks | As strict. A missed old block gives neither of the two accepted counts. |
| Deleted files and tests | The fallback without multiplexing and the AES provider are deleted with them. |
| The other changes | They follow new interfaces or changed constants, or add cases. |

## The health during an upgrade

6b6ba17 is safe for the data: the check restores no copy, and missing copies and named damage still degrade the health, so `ok` still means that two nodes may be lost.
It does weaken the promise to report a loss. The exception also covers real losses and reports of a lost block, and lasts as long as one node of the previous release remains.
Only a wait reason shows them until then. The guarantees state the exception. Limiting it to the suspicion that first starts cause would restore the promise.
