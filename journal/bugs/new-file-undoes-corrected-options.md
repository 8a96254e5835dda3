# A late run with a new file undoes a correction of its options

**Found by** an independent tester (a model), reading the fix of [late-run-undoes-corrected-options](late-run-undoes-corrected-options.md).

**Showed as** 101 users for 100, with exit status 0, after `load in`, `load in --null guest`, and a late `load in` once a file with only a header had come. It takes loads with no `--id`.

**Cause.** A load with a new file was a new job, whose options held for all of its files. That was so that one run by hand would not stop an hourly job.

**Fix.** Nothing tells which of the two sets of options is wanted, so the run is refused, and leaves word of its new files. Either the corrected options or `--overwrite` clears that, and later hours then run.
Sparing a run by hand whose files came out the same was tried and undone: a late run could then undo the later hours that those options did change (spared-options-undo-later-hours, found by a second tester, a model).

**Test.** `RestatingTest`: `aNewFileWithNoRowsDoesNotLetALateRunUndoACorrection`, `anHourThatComesWithCorrectedOptionsIsMissedUntilOneOfThemIsChosen` and `aLateRunDoesNotUndoOptionsThatChangedOnlyLaterHours`, which replaces a test that a run by hand stops no hourly job.

**Cost.** An hourly job over a growing folder stops after a run by hand with other options, until it is given `--overwrite` once (run-by-hand-stops-the-hourly-load).
