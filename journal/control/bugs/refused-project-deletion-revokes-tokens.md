# A refused deletion of a project had revoked its tokens

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the HTTP API.

**Symptom.** A disk was created during the deletion. The deletion failed with 409, and the project had no token left.

**Cause.** The tokens were removed before the transaction that detects the conflict.

**Fix.** A token is valid only while a project with its `project_id` exists. The records are removed after the deletion, or else by the controller or before the next creation of that name.

**Tests.** `RefusedDeletionOfAProjectKeepsItsTokens`, `InterruptedDeletionOfAProjectLeavesNoValidToken`.

**Cost.** The read of a token also reads its project, in the same request.
