# A change was applied after its failure had been reported

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing the HTTP API. A `PATCH` got 404 and then, with the same key, 200. The retry of an upload was refused for the quota, and the first attempt then published the image.

**Cause.** A refusal during planning was not recorded, and an upload ran wholly within its planning.

**Fix.** A final refusal is recorded under its key. An upload records its key before it reads the body. A repetition replaces that record and deletes the former staging disk, after which the former attempt cannot publish. A stored outcome never has the status 503, which would ask for a useless repetition.

**Test.** `ChangeOutcomeTest.RefusalOfAPlanIsFinalAndKeepsItsField`, `UploadTest.RepetitionReplacesARunningAttemptWithinTheQuota`, `UploadTest.BrokenConnectionIsNotTheOutcomeOfItsKey`.

**Cost.** One more commit per upload, and per refusal with a key. `ApiOperation` has new fields.
