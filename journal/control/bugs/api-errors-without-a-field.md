# Three errors of the HTTP API named no field

Date: 2027-01-10. Commit: 1ac9530. Status: fixed.

An empty range of a replay, a disk that a group names twice, and an upload of an invalid size were refused only by the step that applies them. A step's error is stored as a code and a message, so it has no field.
The handlers now check all three while they plan. For the range, that costs one query of the log. `RequestTest` has the cases.
