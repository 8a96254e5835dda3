# A rerun exited with 0 over a damaged file

**Found by** an independent tester (a model).

**How it showed.** Its note was forgotten while it stalled. It published no file, and succeeded.

**Cause.** A run with no drafts kept the earlier files if their sizes were right.

**Fix.** It reads them for their checksums first.

**Test.** `PublishingTest.aRerunThatHasLostItsDraftsDoesNotVouchForADamagedFile`. The tester's script can't go on, as readers no longer wait for a replay and so name no note. With the note taken from the folder, the run exits with 3.

**Cost.** None.
