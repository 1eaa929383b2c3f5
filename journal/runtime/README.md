# Journal: runtime

Generated by `scripts/index-journal`.

- [Open problems](open-problems.md)

## Decisions

| entry | date | status |
|---|---|---|
| [Batches, wake-ups and polling](decisions/batches-and-wake-ups.md) | 2027-01-08 | current |
| [The io_uring event loop and RPC](decisions/event-loop-and-rpc.md) | 2027-01-08 | current |
| [Multi-buffer SHA-256](decisions/multi-buffer-hashing.md) | 2027-01-08 | current |
| [No profile-guided optimization](decisions/profile-guided-optimization.md) | 2027-01-10 | current |
| [One scheduler, one admission controller](decisions/scheduler-and-admission.md) | 2027-01-08 | current |
| [Threads, cancellation and the compiler](decisions/threads-and-cancellation.md) | 2027-01-08 | current |
| [TLS records without OpenSSL's copies](decisions/tls-records.md) | 2027-01-10 | current |
| [A device that is never left idle](decisions/work-conserving-device.md) | 2027-01-10 | current |
| [Sends by reference and non-temporal copies](decisions/zero-copy-sends.md) | 2027-01-08 | current |

## Measurements

| entry | date | status |
|---|---|---|
| [What is left of the CPU time that all paths share](measurements/cost-of-wake-ups.md) | 2027-01-10 | recorded |
| [Two causes of latency outliers](measurements/latency-outliers.md) | 2027-01-09 | recorded |
| [Overload, background work and the virtual disk](measurements/overload-and-the-device.md) | 2027-01-08 | recorded |
| [The cost of TLS](measurements/tls-cost.md) | 2027-01-08 | recorded |

## Bugs

| entry | date | status |
|---|---|---|
| [A credential without grants could exhaust a node's memory through an RPC port](bugs/unfinished-rpc-frames.md) | 2027-01-09 | fixed |
