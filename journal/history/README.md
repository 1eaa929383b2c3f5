# Journal: history

Generated by `scripts/index-journal`.

- [Safety rules: history and time](safety-rules.md)

## Decisions

| entry | date | status |
|---|---|---|
| [The block map and history](decisions/map.md) | 2027-01-08 | current |
| [Retention is a promise about time](decisions/retention.md) | 2027-01-08 | current |
| [The same upgrade on many disks](decisions/shared-hash-pages.md) | 2027-01-09 | current |

## Bugs

| entry | date | status |
|---|---|---|
| [Concurrent retention changes stalled the writes of their disks](bugs/concurrent-retention-changes-stall-writes.md) | 2027-01-09 | fixed |
| [The history of a detached disk outlasts its retention](bugs/detached-history-outlasts-retention.md) | 2027-01-09 | fixed |
| [The recovery commands failed beside a heavy writer](bugs/history-commands-beside-heavy-writer.md) | 2027-01-09 | fixed |
| [Idle connections to past states took a node's memory without bound](bugs/past-state-overlay-memory.md) | 2027-01-09 | fixed |
| [A retention that was raised and shortened between two folds was forgotten](bugs/raised-retention-is-forgotten.md) | 2027-01-09 | fixed |
| [A running fold expired history after the retention had been raised](bugs/running-fold-ignores-raised-retention.md) | 2027-01-09 | fixed |
| [`PRIVATE` and `live_bytes` were wrong](bugs/wrong-space-figures.md) | 2027-01-09 | fixed |
