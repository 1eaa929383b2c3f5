# The etcd client

Date: 2027-01-08. Commit: ebcfeaf. Status: current.

A takeover needs a few etcd round trips within a second, possibly while the failed machine also held an
etcd member. A single timeout cannot do that: a short one fails commits on a slow disk, and a long one
waits out a paused member.

- **Reads are hedged** to the next member every 150 ms ([longer under load](../../bench/measurements/fleet.md)), and the winner becomes the process's preference.
- **A commit is sent once.** A resent compare-and-swap fails its own comparison, which the caller would
  take for a definite "not applied". libcurl resends by itself when a reused connection closes without a
  response, so a pre-request callback aborts the second send. A test with a scripted server counts them.
- **A slow commit triggers a hedged read.** If another member wins it, or the Raft term has changed, the
  commit ends as ambiguous after about 450 ms and the caller settles it. If its own member wins, it
  keeps waiting, up to 5 s.
- **A watch stays on its member** while that answers ([at first it followed the preference](../../bench/measurements/fleet.md)). A paused
  member keeps a watch open and silent, so each member with a watch is probed every 2 s. Ending watches periodically was rejected, because each
  spurious return makes its caller list a whole prefix.

## Reads after an election

In the test that pauses and kills each of three members, one commit took about 5 s instead of one or two.
`linearizableReadLoop` in etcd's `etcdserver/v3_server.go` (read at 00a36b4) has one read index request
outstanding per member, and if that is lost it waits for a leader change or for the request timeout, 7 s
by default. Every read on that member waits behind it, so hedging and probing both stall. This is the
likely cause; etcd's own logs were not captured.

Serializable reads would avoid it, but would let a cut-off member win every probe. Instead, a read that
no member has answered for 600 ms is resent with a delete in its never-taken failure branch, which sends
it through the Raft log. It stays linearizable and creates no revision. The test took 18.5 s before, and
16.4 s and 13.4 s after; these are single runs on a busy machine, and 5 s of each is an intended timeout.
