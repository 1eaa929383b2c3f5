# A scrub before the removal of three lost nodes left the health `ok`

Date: 2027-01-09. Commit: 43591f6. Status: fixed.

**Found** by a model testing the reports of lost data. With `gc_interval = "0"`, three store nodes were destroyed and reached `lost_after`. `cluster scrub` could not prove an absence.
After their removal with `--force`, the health was `ok` while reads failed.

**Cause.** Only removed nodes counted towards the three losses that require a check of references. A lost node's removal does not change the partition's loss version, which the scrub's cycle had already passed.

**Fix.** Lost holders count too. The check then begins before their removal, and is repeated until it is conclusive.

**Test.** `RemovalAfterAnInconclusiveScrubIsChecked`.

**Cost.** While three holders of a missing object are lost, a check runs every minute, also with `gc_interval = "0"`.
