# Safety rules: grants

The linked entry says what happens without the rule.

| rule | guard | test, by directory in `tests/` | entry |
|---|---|---|---|
| A revocation succeeds only if every server has confirmed it. | `control.revocation_needs_every_server` | `control`: `DoesNotSucceedWhileAServerIsPaused` | [grant-revocation](decisions/grant-revocation.md) |
| Those servers are listed at or after the revocation's revision. | `control.revocation_lists_current_servers` | `control`: `ReachesAServerThatHasJustJoined` | [grant-revocation](decisions/grant-revocation.md) |
| A server confirms only once its connections have ended. | `control.revocation_awaits_connections` | `control`: `WaitsForASlowConnection` | [grant-revocation](decisions/grant-revocation.md) |
| A read of a grant that a revocation overtakes counts as refused. | `control.revocation_covers_running_reads` | `control`: `CoversAHandshakeThatHasReadTheGrant` | [grant-revocation](decisions/grant-revocation.md) |
