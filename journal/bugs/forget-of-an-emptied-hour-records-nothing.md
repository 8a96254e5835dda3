# `forget` of an emptied hour, or of a pattern, recorded nothing

**Found by** an independent tester (a model).

**How it showed.** After `rm -r hour=7/*`, or given the pattern that `rm -r` had, `forget` exited with 0, and a retry brought the rows back.

**Cause.** Anything that existed counted as recorded, and any absent name beside an output as a deleted one.

**Fix.** A partition with no file in it counts as deleted, if one beside it holds an output's files. A pattern is an error, and so is any other empty folder.
Without that condition, a tester (a model) closed a day by deleting its only hour.

**Test.** `FloorsTest.anEmptiedHourIsForgottenAndAPatternOrAnEmptyTableIsNot`.
