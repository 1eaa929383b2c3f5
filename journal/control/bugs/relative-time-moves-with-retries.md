# The Python client's retries moved a relative time forward

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the OpenStack drivers.

**Symptom.** With a paused first node, a restore to `20s ago` took 30 s, and had the encrypted data.

**Cause.** The node that handled the request resolved the time.

**Fix.** The client first reads the cluster's time from a response's header `Varve-Time-Ns`, and sends that of its call with every attempt. Rejected: the client's own clock, which may be wrong, and the request's age, which a paused node would still receive late.

**Tests.** `test_relative_time_counts_from_the_call_although_the_request_is_delayed`.

**Cost.** One more request for a call with a relative time. The result is earlier by that response's latency. A node of an earlier release ignores the header.
