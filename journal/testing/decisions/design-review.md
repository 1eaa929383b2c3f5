# Design review and continuous integration

Date: 2027-01-08. Commit: 3705175. Status: current.

The layers were written side by side. This review looked for what that tends to leave behind: wrong dependencies, logic
written twice, dead code, and tests that pass only on an idle machine.

## Code

| looked for | method | found |
|---|---|---|
| includes of a higher layer | every `#include` against the order in `CMakeLists.txt` | None. `scripts/lint layers` now checks it, because the linker cannot see header-only use. |
| repeated logic | runs of four or more lines; functions with one name in several layers | Five definitions of a transient error, now `is_transient_error`; five saturating subtractions; two readers of `VARVE_SEED_COUNT`. |
| use of another layer's internals | references to `detail::` | Three layers raced a task with `detail::store_result`, which is now public. |
| dead code | identifiers that are declared and never used | Ten functions and constants, removed. |
| metaphors in names | a list of all function names | `room`, `duty`, `heal` and a few more, renamed. |
| size | lines per file and per function | No file has 400 lines. One function has more than 50: `NbdSession::receive_requests`. |

The search for repeated lines found almost nothing, and comparing names found every real twin: twins are two or three
lines long and worded differently.

Left as they are:

- **Retry loops.** About twenty loops sleep and retry. They differ in what ends them (a deadline, a count, a change of
  membership, or nothing) and in what they refresh in between, so a common function would take more parameters than a loop
  has lines. The disk layer, where seven loops were alike, has `retry_with_backoff`.
- **Two `mix_bits`.** The store's defines GC marks on the wire, and the checker's defines recorded payloads. Sharing one would
  tie two formats together.
- **`receive_requests`** suspends at each step, and a part split off would be a coroutine frame per request.

## Second review, after cluster version 2

By a model that had written none of the code, at about 100,000 lines.

| looked for | method | found |
|---|---|---|
| everyday words | a frequency list of every word in the sources | About 400 lines with `answer`, `silent`, `stand-in`, `condemn`, `share` and others. |
| state without an owner | the uses of each field of `OwnedDisk` | Fifteen public fields, now `AttachmentTable`, `MergeState`, `LoadMeter` and private members. |
| files with several jobs | the largest files of `disk`, `log`, `gateway` and `node` | `DiskAdmin` also held creation, deletion and entry ranges, and `node_process.cc` the derivation of options. Both are split, and `cli` has directories. |
| repeated logic | runs of three or more lines; functions with one name in several files | `is_zeroing` twice, an `OwnerRequest` built in five places, `discard_result` in four tests, and the setup of two admission tests. |
| dead code | symbols without a relocation; fields that are never read | One function, `append_buffers`. |
| dependencies | includes against each library's declaration | `node` and `bench` linked `gateway` without using it. |
| `cluster.toml` | 27 generated variants, and the parser read for what people type | No variant was misread, and two messages were unclear. Reading found three silent misreads: `~/data`, `host:port`, and one directory with and without a trailing slash. |

The changes of `OwnedDisk` and `DiskAdmin` left the digests of 40 simulator seeds unchanged, which is a cheap proof for any refactoring
that sends no other message.

The renaming broke two model checks: it replaced whole words, so it renamed a macro but not `-DMACRO` in the line that selects it.
A later search for the old words found that. Of 147 pairs of six or more similar lines, 145 had only their shape in common, such as
lists of constants. Comparing function names again found more.

Left as they are:

- **Persistent and public names:** the file `ballast`, the key `store/holdings/`, `varve_gc_condemned_bytes_total`, and `unanswered_writes` in JSON.
- **`OwnedDisk`'s components** stay public, since each keeps its own invariants. The exception is `record`, which its stream assigns after a commit.
- **`BatchReplicator`** (450 lines) also sends heartbeats, but every append renews the lease and changes the same members' state.
  **`ReplayBuffer`** commits input and output by one store. Splitting either would spread one invariant over two classes.
- **`log` and `history`** have about 60 files each in one directory, and about 140 duration constants remain.
- **A size without a unit** in `cluster.toml` is bytes, as documented, so `capacity = 500` is accepted.

## The time of a CI run

Each source file costs about 7 CPU seconds to compile, 11 with sanitizers and 15 in clang-tidy, on a loaded machine.

| option | measured | decision |
|---|---|---|
| a precompiled header of the standard library, Abseil, fmt, spdlog and protobuf | three files: 4.5 to 2.5 s, 6.2 to 4.0 s, 9.3 to 6.3 s | Not adopted: it hides missing includes, and ccache needs relaxed checks for it. It is the next step if builds grow. |
| fewer clang-tidy checks | the slowest check takes 10% and the next 7%; the time goes into matching system headers | No check is worth dropping. |
| clang-tidy only with eight or more processors | on two it would add an estimated 45 minutes | Adopted; `.ci/run` says when it leaves it out. |

## Defects in the tests

- The etcd tests released ephemeral ports before etcd bound them, so a parallel test could take one. A bound socket that
  does not listen now holds each port.
- The same tests made single requests with the production timeout of 5 s, which a busy disk can exceed.
- One test waited for a socket's file instead of for its listener.
- Four fuzzers failed under ctest at once, on any machine: they have no seed inputs, and libFuzzer refuses an empty list.
- clang-tidy used the release build's compile commands, which lack the fuzzers and the code that removes safety rules.
