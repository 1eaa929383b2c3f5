# `client grant` accepted any client, had no bulk form, and listed dead grants

Date: 2027-01-10. Commit: 5ebbf8d. Status: fixed.

**Found by** a model that provisioned 2,000 hypervisors.

| symptom | fix |
|---|---|
| A grant to a mistyped client succeeded, and would pass to whoever later got that name. | `client issue` leaves a record in `authority/issued/`. `client grant` refuses a client without that record, a bundle in `clients/` or another grant, unless it has `--force`. |
| 40,000 grants took minutes, at one process and several commits each. | Both commands take many disks: 1,000 per change, and 100 per transaction. |
| `client list` showed the grants of deleted disks like any other. | It shows them only with `--deleted`. They must stay, for `undelete` and for open past states. |
| A client's `NBD_OPT_LIST` read the whole catalog twice. | It reads that client's grants and their disks. The list for an administrator is unchanged. |

**Rejected.** Recording issued names in etcd would check every administrator's grants. But `client issue` works before a cluster runs, and no record exists of earlier credentials.
So a directory without the authority checks nothing.

**Cost.** A script that grants before it issues must swap the two. Three of this project's tests did.

**Tests.** `tests/cluster/test_grants.py`.
