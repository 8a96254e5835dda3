# A lost swap of names gave codes again

**Found by** an independent tester (a model). Case: `lost-swap-of-names-gives-codes-again`.

**How it showed.** After a restore from before two renames, `resume` passed below the codes that had been given under that name.

**Cause.** A name counted only if its dictionary was lost whole.

**Fix.** Any name that the catalog doesn't know a dictionary to have had is carried, until it has that name again or a namesake is resumed above its codes. The stop says that the name was another dictionary's.

**Test.** `WitnessMemoryTest.aNameThatARestoreGivesBackGoesOnAboveAllOfItsCodes`, `soDoesANewDictionaryUnderANameThatARestoreHasFreed`.

**Cost.** A new dictionary under such a name needs a `resume`. The operator must still repeat the renames.
