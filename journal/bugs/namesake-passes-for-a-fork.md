# A namesake passed for a fork

**Found by** an independent tester (a model). Case: `namesake-passes-for-a-fork`.

**How it showed.** After a restore from before a dictionary was replaced, its sound versions could be neither read nor resumed.

**Cause.** Against a namesake's record, none of its own versions counted as known.

**Fix.** Those count that its own records have. The name only sets the least code.

**Test.** `WitnessMemoryTest.aLaterDictionaryOfItsNameForksNoWitnessedVersion`.

**Cost.** None.
