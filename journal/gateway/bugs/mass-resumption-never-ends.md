# Thousands of simultaneous resumptions made no progress

Date: 2027-01-09. Commit: 0df2aaa. Status: fixed.

**Found by** a model testing with 4,600 readers of one image on one gateway. The first fix covered the readers of one disk or image, and the second replaced it.

**How it showed.** After a restart of all nodes or of the gateway, 204 to 1,007 readers resumed, and then none for the remaining 90 or 170 s. The pins grew to as many as 36,000, and `disk create` took over 12 s.

**Cause.** Resuming a past state takes at least two commits in etcd: one to read the current revision, and one for the copy of the pin. The gateway abandons an attempt after 5 s and starts another, whereas the node
continues the abandoned one. Once the queue of commits is longer than 5 s, every attempt is abandoned, and the retries arrive faster than etcd completes them.

**Fix.** `ResumptionLimiter` lets a gateway run 128 resumptions of one disk's past states per node. Once a handshake of that disk has timed out it lets 4 run, until 10 s after the last timeout.
An attempt has its whole timeout after it gets a slot. It waits for one for at most 5 s, and only while the node responds. Writable attachments have no bound, and disks and nodes share no slots.

**Rejected.** A bound of 16 that began only at the first timeout: the first burst alone queued 39 s of commits in the simulator, and no reader had resumed after 245 s.
One bound per gateway or node for all disks: the attempts of one unavailable disk would hold its slots for 5 s each, and so delay the others.

**Tests.** `AllReadersOfOneStateResumeWithASlowEtcd` has 800 readers and 50 commits per second: none resumed within 150 s before, and all do in 93 s now. `StalledResumptionsDelayNoWriterAndNoOtherDisk` and
`ReadersDoNotWaitForFailedServers` check the bound itself; the simulated failover of the latter takes 139 ms with and without it.

With real processes, 4,600 readers and a load average of 70 to 85, one run each:

| fault | before | after |
|---|---|---|
| all nodes restart | 293 resumed within 60 s; `disk create` timed out | all in 38 s; 10,347 pins at the end |
| the gateway restarts | not repeated | all in 11 s |
| one node is killed | all in 9.5 s, with 1,454 resumptions | all in 8.1 s, with 2,053 |

Commands were timed only after the readers had resumed (0.2 s). Until then they share etcd with the resumptions.

**Cost.** Beyond 128 readers of one disk per gateway and node, or 4 after a timeout, a reader can spend 10 s instead of 5 s on a node that responds to pings but completes no handshake.
Those readers also resume in batches, which matters where each attempt is slow, as when it waits 0.8 s for a former server that is paused. Neither was measured. No format or protocol changed.

**Second fix.** The first did not bound the readers of many different disks. Now a resumption only reads the session's pin, and the node publishes its copy in the background, at most 4 at a time per thread.
An abandoned attempt cancels its copy. If the source is removed first, the connection closes, and the gateway resumes by name. `ResumptionLimiter` is deleted.
`AllReadersOfManyDisksResumeWithASlowEtcd` requires 800 readers to resume within 10 s at 50 commits per second, and `StalledCommitsOfPinsDelayNoReaderAndNoWriter` with no commit of a pin at all.

**Rejected.** A pin without a holder, which would need no copy: nothing would tell a running reader of a purged disk from a dead one, and the shares of a rate limit count the holders.
