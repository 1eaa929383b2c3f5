# Cache requests bypassed the buffer limits

Date: 2027-01-09. Commit: c6ca464. Status: fixed.

**Found by** a model testing NBD clients.

**Symptom.** 16 connections with 1,024 cache requests each made a node grow by 2.7 GiB.

**Cause.** A cache request was charged 4 KiB, but loads up to 8 MiB.

**Fix.** It is charged like a read of the range that it loads, in buffer space and under the rate limit. The same case takes 146 MiB.

**Test.** `test_cache_requests_stay_under_memory_cap`, with 160 connections.

**Cost.** A connection runs four large cache requests at a time.
