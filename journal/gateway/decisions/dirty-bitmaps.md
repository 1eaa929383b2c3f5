# Changed blocks as a dirty bitmap

Date: 2027-01-10. Commit: ef9f0e6. Status: current.

A backup program could not ask over NBD what had changed. QEMU's context `qemu:dirty-bitmap:NAME` is what such programs already read, so a past state offers it, with a point or an image as the name.
The one wrong answer that matters is a clean block that has changed.

| question | rejected | chosen |
|---|---|---|
| How does a gateway keep the base? | Repeating the context in every resumption, and keeping it across its own restarts, with replies of two chunks from the node. | The handshake resolves both states to the export name `TARGET\|BASE`, with ids. A gateway already keeps and reopens names. One bit of each extent carries the comparison. |
| What does that bit mean? | Changed. | Unchanged, so code that drops the bit reports too many blocks, never too few. |
| When is the base checked? | At the first block status request, when the client can only get an error. | In `NBD_OPT_SET_META_CONTEXT`. An unknown base yields no context, and the client makes a full backup. |
| How are the states compared? | Always by their unshared layers, which after a merge can be the whole disk. | By the entries between them, if the target's history has both. Otherwise by layers. |

The session keeps one page of the comparison, of up to 256 Ki candidate blocks, since QEMU asks for one extent at a time.

The plan had the pins of both states follow a gateway through a failover. A pin record has one head, so that would need a second record per session. A comparison is reopened by name instead,
and fails if a state has expired meanwhile. The speed on large disks has not been measured.
