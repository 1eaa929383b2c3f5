# A caller chose the audit time

Date: 2027-01-09. Commit: bf38d7e. Status: fixed.

**Found by** a model testing field use.

**How it showed.** An administrator sent 10,000 changes dated next year. `cluster audit` then showed no later change.

**Cause.** The time and the order of a record came from the id that the caller sent.

**Fix.** The node records its own cluster time, by which records are listed, printed and trimmed. An id more than ten minutes in the future is recorded
and refused, because it would stay valid after its record was trimmed.

**Test.** `CallerCannotChooseTheAuditTime` in `tests/control`.

**Cost.** One optional field in `AuditRecord`. Records of older releases keep the time of their id.
