# A failed read withdrew a late file's note

**Found by** an independent tester (a model).

**How it showed.** After exit status 1 the hour was counted without that file.

**Cause.** Every failure while the folder was judged counted as its refusal.

**Fix.** Refusals are marked, and only they withdraw.

**Test.** `NotesTest.aFailureWhileTheFolderIsJudgedIsNoRefusal`.

**Cost.** None.
