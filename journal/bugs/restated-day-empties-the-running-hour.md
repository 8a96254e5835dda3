# A restated day emptied an hour that had only begun

**Found by** an independent tester (a model).

**How it showed.** An hour's files came after its day's restatement had listed its input. The restatement ended the hour's note, the hour was refused, and it counted as empty.

**Cause.** Only an hour with files needed `--overwrite` to be emptied. And a refused run took any folder with a log for one that it had been in.

**Fix.** An hour with a note needs it too. A folder that has never had a file counts as new, so the refused hour is missed.

**Test.** `FloorsTest.aRestatedDayDoesNotEmptyAnHourThatHasOnlyBegun`.

**Cost.** Such a restatement must be run again, as it must if the hour has finished meanwhile.
