# A restore into an emptied catalog took no import

**Found by** an independent tester (a model). Case: `restore-into-an-emptied-catalog-takes-no-import`.

**How it showed.** It started stopped, and the only `resume` that passed retired the codes that were to be imported. It was a regression of [telling that loss](loss-of-every-dictionary-is-not-told.md).

**Cause.** Lifting the stop was held to the original's codes, though the hold stayed.

**Fix.** Only the end of the hold is. The restore of the only lost dictionary doesn't start stopped.

**Test.** `WitnessMemoryTest.aRestoreIntoAnEmptiedCatalogTakesTheImportOfLaterCodes`.

**Cost.** None.
