# One wrong time from the bucket's side expired all earlier points

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** A proxy's `Date` was 31 days ahead for one listing, or the credential put backdated copies of the manifests. A point of a minute ago then preceded the backup.

**Cause.** Expiry used only the server's unauthenticated times.

**Fix.** An index must be older than `keep` by the server's times and by its authenticated one.

**Test.** `AFastServerClockShortensNothing`, `NoSingleWrongClockChangesWhatATimeRestores`.

**Cost.** A binary search of the manifests per index.
