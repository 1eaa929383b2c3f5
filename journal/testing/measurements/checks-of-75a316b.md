# Checks of 75a316b

Date: 2027-01-10. Commit: 75a316b. Status: recorded.

| run | result |
|---|---|
| `bench/fault_run --upgrade-from` de1f7e8, copies, the default rate, 150 s, seed 4025369788 | passed; the longest stall was 8.2 s |
| the same with stripes, seed 1150631585 | Every data check passed. It **failed** its stall limit of 15 s with 17.0 s, of a sequential writer, about 25 s into the run. It was not traced or repeated. |
| 400 fresh simulator seeds from 910000, on f0c25e1 | all passed |

Both upgrades ran at once in tmpfs, beside a CI run and the seeds, at a load average of about 70. No upgrade has run on an idle machine.

From earlier independent runs, these are unexplained or unfixed:

- A scrub with stripes at the health `ok` failed once with "no responsive store node has fragment_key", although all data was readable.
- During a rollback of etcd, `cluster gc` prints only "timed out after 10000 ms". One `group snapshot` printed libcurl's "operation aborted by pre-request callback".
- 800 handshakes from one origin on a shared disk take 9 to 12 s, against 1 to 1.5 s in de1f7e8.
