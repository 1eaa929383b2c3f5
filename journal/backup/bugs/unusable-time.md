# After a damaged manifest, the error named no usable time

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** It named none after a damaged index or a foreign key, and with shards one that was refused.

**Cause.** The reader did not step back over an index, and all shards had to be valid at one time.

**Fix.** It steps back to the previous index. A shard that began later is empty at that time, and the disks of an intact shard restore without `--time`.

**Test.** `AfterADamagedIndexTheErrorNamesAnEarlierState`, `test_damaged_shard_blocks_no_other`.

**Cost.** None.
