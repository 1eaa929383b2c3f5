# A forced recovery went on with an older journal after a node failed during it

Date: 2027-01-10. Commit: 4ae8e8c4. Status: fixed.

**Found by** a model reading the code, which noticed that `--force --yes` does not bind the nodes that it has seen.

**Cause.** The coordinator asks the nodes twice, and `--force` accepted any second result. If the newest journal's node failed in between, its changes were lost although a restart would have saved them. The recovery count then also lacked its margin.

**Fix.** A recovery that may lose changes is aborted if its first plan was lossless, or had a newer journal.

**Test.** `ForcedRecoveryTakesNoOlderJournalThanItHasSeen`.

**Cost.** The command must be repeated. A dry run still binds no later command, which would need an option.
