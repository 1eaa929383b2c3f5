# The load generator

Date: 2027-01-08. Commit: ebcfeaf. Status: current.

fio's NBD engine needs a job per disk and verifies in a separate pass. Varve's figures need thousands of
disks from a few threads, every read verified, and a record for the history checker.

- **Verifying during the run.** Forbidding overlapping requests would make verification trivial, but
  would never exercise the races that matter. Keeping the whole history for the checker costs 48 bytes
  per request. The verifier instead keeps an extent map of settled contents and a short queue of writes
  that some pending read may or may not see. Its memory follows the distinct written ranges.
- **Open loop without a queue.** A disk holds only the due time of its next request. When a slot frees
  up, it sends that request and charges the wait, so overload costs no memory and omits no latency.
  Sending the overdue requests after the end would double a run at twice the capacity; they are counted
  as unsent instead, with their latency so far. In the simulator, a 1 s pause in a 4 s run at queue
  depth 1 moves p90 above 400 ms, where a closed loop would record one slow request.
- **Cost covers the warm-up and the drain.** Work that is deferred to the fold cannot be attributed to a
  window, so the meter runs from an empty backlog to an empty backlog and divides by all requests. The
  drawback showed in the first 3 s run: etcd used 4.6 of 11.9 CPU seconds, much of it idling through the
  10 s drain and answering four status requests per second. The drain is now polled once a second, and
  cost needs a run of a minute.
