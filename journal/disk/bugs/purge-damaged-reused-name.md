# `purge --damaged` destroyed an intact disk that reused a name

Date: 2027-01-09. Commit: 83a367a. Status: fixed.

**Found** by a model testing the operator's tools. The scrub named a deleted, damaged `web-1`, and the documented command dropped the live `web-1` under its writer.

**Cause.** Reports had bare names, and the command took the live disk of a name. It could not select a deleted disk or an image at all.

**Fix.** The scrub and the status always print `NAME:ID`: a report outlives the disk that it names, so even a name that is unique when written can mislead later. `--damaged` accepts any record, and refuses a name
that several have. Requiring a damage report was rejected, since an unreadable table of heads produces none.

**Test.** `test_purge_of_a_damaged_disk_refuses_a_name_that_several_disks_have` and `test_scrub_and_health_name_the_disks_of_a_lost_block`.

**Cost.** Messages have changed. The keys of the scrub's `missing_objects` did too at first, which broke a script; they now have the id only for a deleted disk. The command reads the whole catalog.
