# The HTTP API translates into the changes of the command line

Date: 2027-01-10. Commit: a90f0f8. Status: current.

**Problem.** The only interface was the command line, whose JSON, timelines and bursts existed only in that program. `DiskAdmin` ran on the thread of the log.

## One implementation

| option | verdict |
|---|---|
| The command line becomes an HTTP client, and the admin RPC is deleted | Not in this release. During a rolling upgrade, either release's command must reach either release's node, and de1f7e8 has no HTTP API. Both transports would remain, with two protocols for retries. |
| The API's handlers translate into `admin::Query` and `admin::Change` | Chosen. `ControlPlane` validates and applies everything once, quotas included. The JSON and the search for bursts moved into `api/service`, which the command line calls too. |

## Operations

The first draft ran a handler with deterministic change ids, and ran it again to resume. That is wrong: a handler that reads before it changes, such as a detachment, reads another state the second time,
and one node could record a failure while another applied the change. So a handler now *plans*, the record stores the steps, and every node takes each outcome from the change journal.
A step whose node has failed is repeated if that is harmless: a creation has a fixed id, and a restore an operation id. A replay, a deletion or an attachment ends with `unknown`, and is final.

A record costs two more commits per change. It is kept for an hour, as the change journal's are, and a project's changes are rate limited, so that etcd cannot fill with them.

## Threads

The HTTP server, TLS and JSON run on a new admin loop, with a second `DiskAdmin`. Its `DiskServer` owns no disk, and asks the first server thread only to find or acquire an owner.
A replay, which pins a head through a stream, `unblock`, moves and the controller's work on streams stay on that thread.

## HTTP

Only Beast's parser is used, in one file, over `Runtime`'s sockets, so the API runs in the simulator. Beast 1.74 bounds neither chunk extensions nor trailers, and throws for a field above 64 KiB, so it gets at most 16 KiB at a time.
The metrics use the same server, which removed cpp-httplib, the code that bounded it, and four threads.

The description is OpenAPI 3.0, not 3.1, because Debian 12 has the schema that validates only the former.
