# A write waited for its client to read an earlier reply

Date: 2027-01-10. Commit: a073192. Status: fixed.

**Found by** a model, when `test_gateway_stores_few_requests_of_clients_that_read_no_replies` hung once.

**Cause.** A write needs a probe of its client after another session has opened or, on a shared disk, written to its range. The probe first waited until all earlier output was sent. A client that reads a large reply only after its write is done
then waited for good. In that test it took a race: the previous client's last write had to arrive after the next client had connected. The wait is older than [the gateway's front end](../decisions/request-path.md), but the test had ignored blocked sends until then.

**Fix.** A Unix socket shows a close without any output, so its probe waits for none. For a TCP client on the gateway's host, the gateway asks the kernel while output is blocked.

**Limit.** For any other TCP client the proof is a byte behind that reply, so its write still waits until it reads.
If it accepts no output for a minute of that wait, the gateway closes it and logs the cause, so it no longer hangs. The write is dropped, and the client may reconnect. `UnreadRepliesTest` has such a client, and a slow one.

**A second wait.** With about half of the seeds that test's write never started, on any kind of socket: the headers of unsent replies exceeded the space of their reads by a few bytes.
A request without reply data now has 64 KiB of slack.

**Rejected.** A socket that is closed with unread data sends a reset, so a reply to a zero-window probe would also show that it is open. But `TCP_INFO` cannot tell that reply from an older segment that was delayed,
and the kernel sends those probes up to two minutes apart.

**Test.** `test_write_that_needs_a_probe_does_not_wait_for_an_unread_reply` forces the probe. The test of memory then still failed in about half of its runs, because its clients outran the cluster:
a replay buffer extends four times as far as its up to 32 MiB of pending writes. Its clients now wait until their writes are applied.
