# Journal: backup

Generated by `scripts/index-journal`.

- [Open problems: backup](open-problems.md)
- [Safety rules: backup](safety-rules.md)

## Decisions

| entry | date | status |
|---|---|---|
| [Points as layer stacks in a chain of manifests](decisions/bucket-format.md) | 2027-01-10 | current |
| [Shards, and clones that start from their image](decisions/shards-and-clones.md) | 2027-01-10 | current |

## Measurements

| entry | date | status |
|---|---|---|
| [First runs of backup and restore](measurements/first-runs.md) | 2027-01-10 | recorded |
| [Rates of backup and restore](measurements/rates.md) | 2027-01-10 | recorded |

## Bugs

| entry | date | status |
|---|---|---|
| [The backup reported successes that it did not have](bugs/false-successes.md) | 2027-01-10 | fixed |
