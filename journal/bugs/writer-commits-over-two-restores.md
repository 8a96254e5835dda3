# A writer that slept through a second restore committed without some of its strings

**Found by** an independent tester (a model), reading the code. Reproduced in the simulator. Another found the same on real processes after one restore, where a node that ran through it still answered from the lost versions (case: `open-load-commits-in-part-after-resume`).

**How it showed.** A backup was restored and resumed, a load staged its strings, and its writer was paused. The same backup was restored and resumed again, and another run began the same id.
The writer woke, and a version was committed that lacked the strings which it had found in the lost history.

**Cause.** Both resumes leap from the backup's last attempt, so the writer met its own number. Its staged files were still there, and only a node that is sent a piece checks the run's base.

**Fix.** Each report names the versions that its run has checked strings against, and the leader hears none that its history lacks. The leap could not be changed, since voters of two releases must apply a command alike.

**Test.** `OldCatalogTest.aWriterThatSleptThroughASecondRestoreCommitsNothingThatRestsOnTheFirst`.

**Cost.** A field that earlier releases skip. So the check needs this release on the writer, on the leader and on any relay between them.
