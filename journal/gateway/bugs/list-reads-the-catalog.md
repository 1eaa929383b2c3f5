# Listing the exports read the whole catalog

Date: 2027-01-10. Commit: a90f0f8. Status: fixed.

**Found by** a model testing a fleet of gateways.

**Symptom.** With an administrator's credential, `NBD_OPT_LIST` took 3 s at 40,000 disks, and did not complete at 100,000. Each page of `disk list` read every record too.

**Cause.** Both read and parsed all disk records and all streams, to learn which disks were deleted or temporary.

**Fix.** The keys of the names are the index. A deleted disk has none, and a `NameRecord` now says whether its disk is temporary, so `NBD_OPT_LIST` reads no disk record. A page reads only its own records and their owners' streams.
Names that an operation has reserved count if it had committed at the listing's revision, so a list still has all of its disks or none.

**Result.** libnbd in Python listed 100,141 exports in 3.7 s, on four cores of an overloaded machine. The time still follows the number of names.

**Tests.** `ListingShowsACommittedOperationThatNobodyHasFinished`, `EveryListHasPages`.
