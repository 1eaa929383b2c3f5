# A guest's reboot or death stalled the other disks of its gateway

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing hypervisors.

**Symptom.** With a guest of 6 GiB, another disk's read took 698 ms at its reset and 1,375 ms at its death.

**Cause.** Each start replaced all mappings, and the event loop unmapped the former ones.

**Fix.** A new memory table keeps the mappings of unchanged regions. Another thread unmaps the others, 8 MiB at a time. The same script then measured 15 and 25 ms, against 24 ms before either event.

**Tests.** `NewTableKeepsTheMappingsOfUnchangedRegions`. No test times the unmapping.

**Cost.** None. The gateway's own exit still unmaps its guests before its sockets close.
