# A truncated listing without a marker was repeated without end

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** `backup list` sent thousands of requests.

**Cause.** Nothing checked that the markers advance.

**Fix.** A missing or repeated marker is an error. A response that ignores `Range` is cut to the range.

**Test.** `test_server_may_ignore_a_range_but_not_omit_a_marker`.

**Cost.** None.
