# One transaction runner and one session

Date: 2027-01-10. Commit: 2828d2f. Status: current.

Code committed to etcd in five ways: `MetaStore::commit`, `commit_until_settled`, `commit_under_claim`, `update_versioned` and `CommitBatcher`. Each caller chose its own reads, comparisons and delay,
and the shortest read was the one that can be stale. A single `commit` could land after its caller had moved on. `commit_until_settled` took every error for a lost reply, so it resent
a transaction with too many operations forever. Four places polled etcd only to learn whether it responds.

## The runner

`run_transaction` follows FoundationDB's loop: a body reads and writes, and runs again after a conflict.

- **Reads are current, and become comparisons.** A body cannot forget one, or use a stale read by accident.
- **All reads of an attempt are one snapshot.** etcd has no current read at a chosen revision, so a later read fetches the earlier keys again, in the same request, and fails if one has changed.
  Validating only at the commit would be cheaper in bytes, but a body could then return an error, or decide to write nothing, from a state that never existed.
- **A conflict costs no read.** The failed commit returns the compared keys, and the next attempt starts from them. After three conflicts it waits a random time and reads again.
- **A body must read a key that it writes,** which a check enforces. Otherwise a delayed copy of the commit could be applied twice.
- **The scope** adds the operation's guard and the collection epoch, whose failures end the transaction instead of repeating it. The incarnation stays in the session's store, so that no caller can omit it.
- **Final errors end it.** etcd reports over 128 operations or 1.5 MiB as an invalid argument. Beyond 2 MiB, gRPC refuses the request first, with the code that etcd uses for its quota, so the client tells them apart by the message.
  The quota's error stays ambiguous: etcd can apply a transaction and then report it.

## What stays outside `run_transaction`

- `commit_transaction` is the runner's second half. A stream's record, a log node's record, a store's inventory, the cycle's record and `CommitBatcher` keep their revisions in memory and use it directly.
  Reading first would double the requests of each fold.
- Two probes of the status send one commit without settling it, since its error is their answer.
- Typed keys were not built. The keys' prefixes are spread over layers, and no recorded bug came from parsing a key as the wrong record.

## Traps

- `update_message` writes no unchanged value, unlike `update_versioned`. One caller listed other keys at the revision of its own write, which would now have been an old one. It asks for the current revision instead.
- A resent deletion that had been applied reported revision zero, since no key records it. The runner uses zero for "nothing written", so it now reports the response's revision.

## The session

`EtcdSession` wraps the store of every event loop. Any response clears `lacks_etcd`, and its one poll sets it after 2.5 s without a response to anything. That replaced a poll per server thread and second,
a read per hello, and a poll per running change. The time since the last response was tried on paper as the only signal, but a process that resumes after a pause would then report an outage that it has never observed,
and admit clients from its cached grants.
