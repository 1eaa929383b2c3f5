# A request to the metrics port took memory without bound

Date: 2027-01-09. Commit: c6ca464. Status: fixed.

**Found by** a model testing the runtime.

**Symptom.** A request line of 800 MiB made a node grow by 831 MiB. Headers and chunks did the same, and a `Range` header repeated the response once per range.

**Cause.** cpp-httplib 0.11 checks a line's length after reading it, and bounds neither the headers, chunks and ranges nor its queue of connections.

**Fix.** The server reads at most 8 KiB within 5 s itself, and gives the library only the request line and `Accept-Encoding`. It accepts eight connections at a
time.

**Test.** `test_metrics_port_closes_an_endless_request` and `test_metrics_port_does_not_repeat_its_response_for_ranges`.

**Cost.** `Range` is ignored. Slow peers can still occupy the four threads, for 5 s per request.
