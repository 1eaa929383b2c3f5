# Shards, and clones that start from their image

Date: 2027-01-10. Commit: 975d426. Status: current.

## Problem

One process saves about 400 MB/s on eight shared processors. The design's cluster takes 1.5 million writes a second, which is at least 6 GB/s, so the [first format](bucket-format.md) was wrong to leave out shards.
It also read every new clone in full, although 40,000 disks descend from 30 images. The options below were compared by reasoning; only the chosen ones were built.

## Shards

| question | rejected | chosen |
|---|---|---|
| What is a shard? | Several writers of one chain would lose most conditional puts, and share one index. | A whole backup under its own prefix, with its own id. Expiry, locks and the standby need no change. |
| Who saves a group? | With disks hashed by id, a cut would need a commit across shards. | The shard of the group's name. |
| What if a disk changes its shard? | If the former shard drops it at once, the backup lacks it during its new upload. If that shard never drops it, a stale copy stays for the disk's life. | The former shard keeps the point until it has read a newer one in the other's chain. The order of points is strict, so two shards never both drop theirs. |
| Which of two points is newer? | The time of the cut comes from two hosts' clocks. | The timestamp of the last write, which the cluster gives; the cut's time only breaks a tie. |

A shard that nobody runs looks idle in the bucket, so an alert compares the running shards with their number.

## Clones

A disk's record names the last image that it descends from. That is only a hint: the cluster compares the two maps by content, so a wrong hint would cost time and no data.
The first point then begins with the layers of the image's committed point. In `test_shards_save_clones_from_their_image_and_skip_excluded_disks`, eight clones add less than 1 MiB to the copies of their 8 MiB image.

- The image can be deleted, and its packs can leave the index, while a clone uploads. So the clone commits only while that point of the image is still the committed one.
- The image's extents have old generations, which a standby would skip. It can have an earlier copy of the disk, as after `--backup off` and `on`. A point therefore records the generation at which its stack began.
- A clone waits for its image's first upload, unless that has failed. The first version then continued with the disks that were not yet saved, which would have split a group whose other members were unchanged. Whole groups wait now.

The same generation tells a restore which extents are the image's. It clones the restored image and writes only the others, so the new cluster's first backup is small too.

## Excluded disks

`disk set --backup off` is a field of the disk's settings, and not a label, since tenants replace labels: a stolen token must not end a disk's backup.
