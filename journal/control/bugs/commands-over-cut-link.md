# One cut link made commands fail

Date: 2027-01-09. Commit: 89397b1. Status: fixed.

**Found by** a model reviewing the fix of [needless takeovers](../../disk/bugs/connecting-fences-live-owner.md), which caused it.

**Symptom.** While the link between one node and a disk's owner dropped packets, the commands that this node received failed after up to 31 s, or had an unknown outcome.

**Cause.** The node no longer takes over an owner that other servers reach, but it still sent its requests to that owner directly.

**Fix.** The node probes the owner first. Without a response it sends the request through a successor that reaches the owner. The route is chosen before the request is sent, and the request
is sent once, so a change is still applied at most once.

Rejected: an error on which the client changes node, since a command may have sent earlier requests by then.

**Test.** `CommandsReachTheOwnerOverACutLinkAndApplyOnce`.

**Cost.** One more round trip per request to a remote owner; not measured. Over a cut link, the real commands took up to 4.8 s. `OwnerRelayRequest` is a new RPC, which an older node neither sends nor serves.
