# `LocatorThatIsPutDuringItsCheckIsKept` had been weakened

Date: 2027-01-09. Commit: 022e25e. Status: fixed.

**Found by** a model reviewing the store's fixes.

**Symptom.** The test passed without the code that it protects, and its safety rule had been removed.

**Cause.** Its block had a sole locator, and [those are no longer dropped](../../store/bugs/locators-dropped-beside-empty-nodes.md).

**Fix.** The checking owner also has the block as an object, so the locator is superseded. The rule `stripe.locator_put_during_check_is_kept` is restored.

**Test.** That test, which must fail without the rule.

**Cost.** None.
