# Journal: bench

Generated by `scripts/index-journal`.

- [Open problems](open-problems.md)

## Decisions

| entry | date | status |
|---|---|---|
| [The load generator](decisions/load-generator.md) | 2027-01-08 | current |
| [The sustained rate on one machine](decisions/sustained-rate-on-one-machine.md) | 2027-01-10 | current |

## Measurements

| entry | date | status |
|---|---|---|
| [What the bug fixes cost together](measurements/cost-of-the-fixes.md) | 2027-01-09 | recorded |
| [The figures of commit 467b8f8a](measurements/figures-of-467b8f8a.md) | 2027-01-11 | recorded |
| [The figures of `mixed` up to commit 63d0095](measurements/figures-of-63d0095.md) | 2027-01-10 | recorded |
| [The figures of `mixed` at commit a62b85d](measurements/figures-of-a62b85d.md) | 2027-01-10 | recorded |
| [The figures of commits 866da319 and aad86081](measurements/figures-of-aad86081.md) | 2027-01-10 | recorded |
| [Vitastor and failover, on earlier builds](measurements/figures-of-earlier-builds.md) | 2027-01-10 | recorded |
| [The figures of commit ef09c84](measurements/figures-of-ef09c84.md) | 2027-01-09 | recorded |
| [All figures of the runs on 10 to 249 machines](measurements/fleet-details.md) | 2027-01-09 | recorded |
| [Packets and takeovers at 249 machines](measurements/fleet-packets.md) | 2027-01-09 | recorded |
| [249 machines again, with ticks, peer health and stripes](measurements/fleet-with-stripes.md) | 2027-01-09 | recorded |
| [The full size, with collection](measurements/full-size-with-collection.md) | 2027-01-10 | recorded |
| [2,000 gateways and 100,000 disks on one machine](measurements/many-gateways.md) | 2027-01-10 | recorded |
| [Where the CPU time of `mixed` goes](measurements/profile-of-mixed.md) | 2027-01-10 | recorded |
| [The first runs of the read scenarios](measurements/read-scenarios.md) | 2027-01-10 | recorded |
| [The remaining CPU cost of a write, and the gateway's huge pages](measurements/remaining-cpu-cost.md) | 2027-01-08 | recorded |
| [The repaired benchmark, and the cost of cluster version 3](measurements/repaired-benchmark.md) | 2027-01-10 | recorded |
| [The sustained rate on 13 machines](measurements/sustained-rate-on-13-machines.md) | 2027-01-10 | recorded |
| [Ten retentions on real machines](measurements/ten-retentions-on-real-machines.md) | 2027-01-10 | recorded |
| [Where the time goes on 64 nodes](measurements/where-the-time-goes.md) | 2027-01-10 | recorded |
| [The baseline](measurements/baseline.md) | 2027-01-08 | superseded |
| [The figures of commit aa17c5d](measurements/figures-of-aa17c5d.md) | 2027-01-08 | superseded |
| [From 10 to 249 machines](measurements/fleet.md) | 2027-01-08 | superseded |
