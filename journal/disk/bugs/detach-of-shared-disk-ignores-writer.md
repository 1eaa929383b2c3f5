# On a shared disk, a detachment overlooked a writer without a connection

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing QEMU and gateways.

**Symptom.** While the gateway restarted, `disk detach` needed no `--force` under a running VM, and its session then stayed a writer for good.

**Cause.** The attachment of a writer without a connection was known only through the fence, which a shared disk never raises.

**Fix.** From cluster version 4, a session's first entry names its attachment on a shared disk too, and the head keeps that for each writer.

**Tests.** `ItsDetachmentNeedsForceAndEndsIt`, `HeadOfVersion3NamesNoAttachment`.

**Cost.** One log record per session, and about 12 bytes per writer in the head. A session from before version 4 is covered from its next write on.
