# A failed run's late note stopped a finished hour

- **Found by:** An independent tester (a model), with a proxy that sent a failed run's writes to MinIO again.
- **Showed as:** A run failed, and its retry exited with 0. Then one of the failed run's notes landed, and readers refused the hour. No count was wrong.
- **Cause:** A run recorded only itself in `_permacode/done/`, and not the runs whose notes it ended.
- **Fix:** A note is recorded by its name in `_permacode/ended/` before another run deletes it. So is a note whose own write failed, since the retry can't see that one.
  Readers pass over a run only if all of its notes are recorded there. A refused run that takes its notes back records itself in `done/`.
- **Why that is safe:** A recorded note is as good as deleted, which it would have been anyway. A run that was ended and lives on writes notes of new names before it does anything, so it counts again.
- **Not chosen:** Recording the ended runs in `done/`. One may still be alive, and readers would be let in halfway through its files. Giving such a run a new name would have changed who counts as earlier than whom.
- **What is left:** A note that lands for the first time after the retry, from a run that was killed or could write nothing more, looks just like a run that has begun since. Readers wait for it until the command is run again. `LateNoteTest` is expected to fail.
- **Test:** `NotesTest.theLateNotesOfARunThatWasMadeGoodStopNoReader` and the two after it. `OverlappingRunsTest` now brings back the notes of failed and killed runs too.
