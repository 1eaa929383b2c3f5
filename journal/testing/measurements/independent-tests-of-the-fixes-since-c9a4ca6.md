# Independent tests of the fixes since c9a4ca6

Date: 2027-01-10. Commit: 4f444e3. Status: recorded.

Five models that had written none of the fixes read them, and tried to break them on real processes for 20 to 30 minutes each. The corrections that followed have had no tester of their own.

| fixes | what passed | finds |
|---|---|---|
| vhost-user, Cinder, Nova | A self-verifying Linux guest through 130 faults, with 71 migrations and upgrades from c9a4ca6; faults of guest memory; random Cinder operations | Eight, four of them regressions. Five are fixed, two are known issues, and one is QEMU's. |
| restores, attachments, quotas, the API, commands | Each release's commands against each cluster; idempotency keys under kills; two rolling upgrades; a record of 106,768 entries under 26 faults | Three regressions, all fixed: two overcharged the history quota after restores. |
| backup | Five runs of random operations with two writers, faults and mixed releases | Six, four of them regressions. The worst deleted a standby's disks before it had their replacement. Five are fixed, and one is an upgrade step. |
| store, log, collection, etcd, nodes | Three records with 377,385 requests under 48 faults; upgrades from both releases; five recoveries under load | One regression, fixed: an erasure failed with nested directories. |
| moves, folds, admission | Eight runs with about 162,000 requests, 2,870 moves and 70 faults, also beside c9a4ca6; a record of 40,000 requests | One regression, fixed: `ENOSPC` beside one full or draining node after a restart or an outage. |

Not tried: the Python client's retries, wrong clocks and lock renewal in a backup, revocations, the byte limits of transactions, combined settings, `accept-loss` of damaged disks, the overflow of the buffer pool, and expiry after a raised retention or a forced recovery.

Leads:

- One write took 6.7 s across two pauses, and one disk's collected log had a gap, probably from its retention of 10 s. Neither was repeated.
- With three or five slow log devices, a disk stalled about 1 s longer than on c9a4ca6 (one run each). One frozen store device makes `cluster recover` take over a minute.
- `promote --time` after a damaged manifest in the middle of the chain may delete newer, intact standby disks (read only).
- At 8 MiB/s, the load of `QuietDiskWaitsAtMostHalfASecondOnASlowDevice` left writes unfinished after 30 s in 6 of 20 seeds.
- With one of five nodes full and another wiped, the health was not `ok` after 170 s, although the data survived two further kills (one run).
