# A token of the default project reached the standby's disks

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** A member token cloned and rewound the standby's copy of another project's disk, and `promote` published the rewound contents.

**Cause.** The standby's disks were ordinary disks of that project, and their tag was trusted.

**Fix.** The names of staging disks are reserved (`base/staging_name.h`), and the API's one function that scopes names refuses them. Unlike a field of the record, that covers existing disks at once, and leaves no race between a check and its use. The tag has the disk's last sequence, and a disk with another one is written again. A tag that is a label of an ordinary image no longer makes it the base of other projects' clones.

**Test.** `test_token_reaches_no_standby_disk_and_no_backup_saves_one`, `RewritesADiskThatAnotherClientHasChanged`, `AnImageWithATagThatATokenCanWriteIsNoBase`.

**Cost.** Each existing standby disk is written once more. An update takes two more queries and one more change.

**A model testing the fix** found that it deleted each disk of an earlier release before the download, which destroyed the only copy of a pack that the bucket had lost. Such a disk is now overwritten in place, and keeps its former blocks after a loss (`OverwritesADiskOfAnEarlierReleaseUnlessTheBucketHasLostItsBlocks`).
