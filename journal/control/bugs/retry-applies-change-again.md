# A retried `PATCH` was applied over a later change

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing the HTTP API. Its node failed just after the commit, another client changed the setting, and the retry set it back. An audit record of a successful creation had the outcome `unknown` for the same reason.

**Cause.** Settings, resizes, image changes and tokens were repeated after an unknown outcome, as if nothing could have changed meanwhile. The sender of a settings request, and a resent transaction, repeated them too.

**Fix.** The transaction that applies such a change, a creation, a restore of one disk or a step of a replay also writes a `ChangeEffect`. The transaction that finishes the audit record compares and removes it, so the outcome is either the result or "not applied". Only the latter is repeated.

**Test.** `RevertedChangeTest` fails the node at each commit of five kinds of change, and reverts the change before the retry. Also `ResentCommitDoesNotRepublishAWithdrawnImage`.

**Cost.** A new key from cluster version 4. Finishing such a change waits for the metadata journal, and a change of settings reads one more key; neither was measured. Until version 4, an interrupted change of settings, size, image or token ends as `unknown`.
