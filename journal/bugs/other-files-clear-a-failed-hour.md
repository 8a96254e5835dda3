# Other files cleared a failed hour

**Found by** an independent tester (a model).

**How it showed.** 1 user of 20,001, after a late file was loaded alone.

**Cause.** A note had only a count of files, and only from the commit on.

**Fix.** Notes have the inputs' names. [Output folders](../output-folders.md#only-a-run-that-does-a-notes-work-ends-it) has the rule, and what it leaves.

**Test.** `NotesTest.otherFilesDoNotStandInForARunThatCameToCommit`.

**Cost.** One more note, and two flushed files. Quite other inputs after a failure need `forget NOTE`.
