# A creation beside the end of an upload exceeded the quota

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the HTTP API.

**Symptom.** A project had two objects with a quota of one.

**Cause.** A listing read its names at one revision, but the current records. It so missed both the staging disk and the image that had replaced it.

**Fix.** Every listing reads the records that have changed since again, at its revision.

**Tests.** `ListingHasTheRecordsOfItsRevision`.

**Cost.** One more request for each record that changes during a listing.
