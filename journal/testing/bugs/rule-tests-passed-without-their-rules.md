# Two rule tests passed without their rules

Date: 2027-01-10. Commit: fc4b1d92. Status: fixed.

**Found** by the sanitize suite, in which `expect_rule_is_necessary` removes the rule. Both scenarios depended on timing, and the product needed no change.

**`FoldRestoresTheCopiesOfALargeWrite`.** The victim's restart makes the log request a fold. That fold began before the put session ended, so `store.ended_session_repeats_probes` restored the copies; removing that rule instead made the scenario fail.
The scenario for `disk.fold_probes_references_of_other_sessions` now ends the session before the entry exists. The former order still runs, with all rules.
Read repair was the first guess, and was wrong.

**`WritesWaitForCollection`.** With stripes, overwrites at 4 MiB/s no longer got `ENOSPC` without `store.write_awaits_collection`. The same 80 MiB are now written without pauses.
With seeds 1 to 5 and both layouts, they took 12 to 22 s with the rule, and got `ENOSPC` within 1.5 s without it.

Which commits changed the timing was not looked for.
