# One call's row refused the calls beside it

**Found by:** an independent tester (a model).

**How it showed:** A row of 65,535 digits, too long in the form that its dictionary held, failed every `getOrAssign` that was looked up with it.

**Cause:** Applying the rule can throw, and that failure went to all.

**Fix:** Such a call is left to a load, which judges it alone.

**Test:** `GetOrAssignTest.aRowThatCannotBeReadFailsOnlyItsOwnCall`.

**Cost:** None.
