# A dropped relative's codes are given again

**Found by** the simulator's `HistoriesDrill`: seeds 1994 and 3532 at f97188ac.

**How it showed.** Two histories each had a dictionary of one identity, at least one of them from a backup. The second gave more codes, and was dropped. The first history's folders were then put back, and its dictionary gave those codes to other strings.

**Cause.** The witness had the dropped dictionary's record, but only a `resume` was held against it. A dropped record stopped nothing but that very dictionary.

**Fix.** The record of a dictionary that the catalog lacks stops each one of its identity that has neither its last version nor a resume above its codes (`Standing.relativesOutrunBy`).

**Test.** `WitnessMemoryTest.aDroppedRestoreOfAnotherHistoryStopsItsRelative`. Both seeds pass with only this change.
