# Threads, cancellation and the compiler

Date: 2027-01-08. Commit: 7ffc5ee. Status: current.

## One loop per role

**Problem.** 25,000 writes per CPU second leaves 40 µs per write for the whole cluster. A TCP message
costs 9.4 µs alone and 1.2 µs in a batch of 16, and a thread wake-up there and back 58 µs, so the
thread layout decides the batch sizes and with them the result.

| option | for | against |
|---|---|---|
| Every thread has every role, with log and store sharded by thread | One kind of thread | Each batch is split by the number of threads; connections grow with threads squared, or requests cross threads; a fold's puts share a loop with log syncs |
| Shared log and store behind locks | Scales inside a node | Locks and atomics in the index; the simulator no longer runs the real concurrency |
| **One loop for the log, one for the store, N for servers** | One group commit per device; no lock; N × nodes connections | One core bounds each role per node |

The bound is far from the need: the fleet has about 30,000 block copies per second per node, and five
nodes at 300,000 writes/s have 180,000. A host with more devices than one loop can drive runs several
nodes in one failure domain.

## Cancellation is destruction

The usual rule for coroutines is to join every task before destroying its owner. That needs a stop
flag in every loop, and a simulated `kill -9` would have to run the code that it is meant to cut short.
Instead, destroying a suspended task destroys its frames. Every awaiter unlinks itself in its
destructor, wake-ups go through the ready queue, and a pending io_uring operation owns its buffers.
Timeouts, closing a connection and killing a simulated process are then the same mechanism, and
LeakSanitizer checks it in every simulator test. The cost is one rule: cleanup belongs in destructors.

## clang 19, not g++ 12

Debian 12's g++ miscompiles a capturing lambda or an aggregate temporary inside a `co_await`
expression, and `if (co_await ...)` in a coroutine without locals, both without a warning. Avoiding the
forms by convention would put every future change one slip away from a double free. Debian 12 also
ships clang 19, which has neither bug and brings libFuzzer.

## No etcd leases, and the epoch as a revision

etcd 3.4 can revoke all leases at once, so they could only ever be hints; observing a key with a local
timeout gives the same hint with less code. The collection epoch is the revision of one key, not a
counter in its value: publishing a root compares that revision anyway, and the same number names the
snapshot from which the cycle lists its roots.
