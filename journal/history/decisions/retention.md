# Retention is a promise about time

Date: 2027-01-08. Commit: 7ffaa2f. Status: current.

**Problem.** `disk set a --retention 1s; disk delete a` dropped a clone within two collection cycles, with `allow_purge` off.
Each entry kept the longest retention that it had ever had, but a state lives from its entry until the *next* one, or until the
deletion, and those had the short retention. A disk whose last write had already expired had no protection at all.

| option | why not |
|---|---|
| Give the next entry the former retention, in the head's schedule. | It needs a fold for every change, and applies the former retention even to a write or deletion a year later. |
| One hold in the disk's record, prolonged by each shortening. | A retention that alternates daily would hold the oldest state for ever. |
| Delay the shorter retention by the former one. | Later writes would be kept needlessly, by the operator who wants space back. |
| **A list of holds in the record.** | Chosen. |

A hold is written in the same etcd transaction as the shorter retention. It names the timestamp of the disk's last entry, and ends after the
former retention by cluster time and by uptime. Until then no later entry expires, and the deleted disk is not dropped. A timestamp and not
a sequence number, because a head knows only the time at which its oldest interval ends. The seventeenth hold prolongs the sixteenth, which
keeps history for at most twice the retention.

History is contiguous, so the writes after a shortening also last until the hold ends. They then expire at once, which the third option would not allow.

The cluster simulation had never shortened a retention. It now lengthens one while the disk is idle, notes the sequence, shortens it, and goes on
to overwrite or delete the disk. Every later description of the disk is checked against that promise, and against the one made at each deletion.
Without holds, 10 of seeds 1 to 40 fail.
