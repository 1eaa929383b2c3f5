# Exports and imports never completed on a slow link

Date: 2027-01-09. Commit: 7a419d8. Status: fixed.

**Found** by a model testing the operator's tools: at 6 Mbit/s, both failed after nine minutes at offset 0.

**Cause.** Each of 32 concurrent chunks had 30 s from its submission, and one timeout repeated the whole window.

**Fix.** A connection fails only if it completes no chunk for 30 s, which takes about 0.3 Mbit/s per connection.

**Test.** `test_export_completes_when_its_requests_queue_for_longer_than_their_timeout`, in which a rate limit stands for the link.

**Cost.** None.
