# One dictionary's admin could give up the witness

**Found by** an independent tester (a model). Case: `one-dictionarys-admin-stops-all-the-others`.

**How it showed.** With the share away, such an admin's `resume --after` stopped every other dictionary.

**Cause.** As in [giving up the voters](one-dictionarys-admin-gives-up-the-voters.md).

**Fix.** The leader refuses a limited resume while the witness is missing.

**Test.** `HoldsAndStopsTest.theAdminOfSomeDictionariesDoesNotGiveTheWitnessUp`.

**Cost.** None.
