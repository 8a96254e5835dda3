# An unconfirmed version was shown, and given again

**Found by** an independent tester (a model). Case: `unconfirmed-version-is-shown-and-given-again`.

**How it showed.** With the witness away, restarted nodes served a version that it never had. After a restore its code went to another string.

**Cause.** A leader that had never reached the witness could not tell which versions were confirmed, and showed all.

**Fix.** Before it confirms, a leader notes in the catalog what the witness has. Later leaders and lone survivors show no more until they reach it. A note that nobody waits for would cost no time, but could leave a confirmed version unreadable after a power cut. The simulator's check now covers pinned reads too.

**Test.** `UnwitnessedVersionTest.aLeaderThatHasNeverReachedTheWitnessShowsOnlyWhatItHad`, `soDoesALoneSurvivor`.

**Cost.** One more log entry for each round that confirms something. It was not timed. It needs format level 5.
