# Projects are prefixes of names, and quotas are reservations

Date: 2027-01-10. Commit: a90f0f8. Status: current.

**Problem.** A tenant could only be given the credential of the whole cluster. Names were global, and nothing limited a tenant's disks.

## Names

| option | verdict |
|---|---|
| A `project_id` in each record, and a project parameter in every function that takes a name | It touches every look-up, operation, grant, origin and export name. |
| The record's name is `PROJECT/NAME`, and only `NAME` in `default` | Chosen. Existing records are in `default` as they are, and an export name needs no translation. Only the functions that format keys changed. |

The first draft kept the key `names/PROJECT/NAME`. A list of `default` would then scan every project, and the prefix `deleted_names/acme/` of a disk named `acme` would cover the project `acme`.
So these keys have the prefix `project_`.

The danger of this choice is a name with a slash in a request to the default project, which would denote another project's disk. The schema refuses slashes, and
`ProjectScope::scope_name` makes such a name invalid even if a field lacked that format. Page tokens of the log and the diff carry no head hash, unlike the cursors of the command line: a forged hash would read another disk's history.

## Quotas

| option | verdict |
|---|---|
| Counters in the project's record | Creations, deletions, undeletions, expiry, both kinds of restore and the owner's resize would all have to update one key. Concurrent creations could no longer share a transaction, and a missed site drifts for good. |
| A lock per project | A failed holder blocks the project until its change is ended. |
| A reservation per change, then a sum over the disks and the earlier reservations | Chosen. The sum is per name, so a disk and its reservation count once. A reservation ends with its change's guard, which is a recorded fact and needs no timer. |

The cost is one read of the project's records per creation, and only with `max_disks` or `max_size_bytes`.

A restore in place must always pass, but it can shrink a disk and later grow it again. A tenant could shrink every disk, fill the quota anew, and restore them all.
The record therefore keeps `former_size_bytes`, which the quota counts.

The limits on IOPS and bandwidth are per disk. A sum over the project would need owners to share an allowance, or would refuse every new disk once the first had taken it all.

## Tokens

A token's text has its project and name, so one key holds it, and no second index can disagree. Its secret comes from OpenSSL: `Runtime::get_random` has a key of 64 bits, and its other results, such as disk ids, are public.
A node caches a valid token for 500 ms from the start of the read. A watch would cost less, but could not bound the delay of a revocation. Concurrent reads share one request, which bounds what invalid tokens cost etcd.

The owner of a disk, not the API, refuses a member's lower retention. A check in the API could race with an admin's raise.
