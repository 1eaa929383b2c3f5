# In a DNS outage, one dead node stopped all writes

Date: 2027-01-09. Commit: c6ca464. Status: fixed.

**Found by** a model testing operations.

**Symptom.** A write waited for over 30 s, healthy owners were fenced, and a healthy device was reported as stalled.

**Cause.** Each connection attempt queued a lookup, which could not be cancelled, on the 32 threads that also open and sync files.

**Fix.** Each name has at most one lookup, on a thread of its own. While that is 50 ms late, or if it fails, the name keeps its last addresses. The longest
write of the same case took 0.1 s.

**Test.** `NameResolverTest`.

**Cost.** With a slow name server, the first attempt after a change of address goes to the former one. A process that starts during an outage still cannot
resolve.
