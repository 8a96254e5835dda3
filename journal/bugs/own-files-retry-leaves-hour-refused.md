# A retry on fewer workers left its hour refused

**Found by** an independent tester (a model).

**How it showed.** It exited with 0 after a worker was drained, and readers still said that the load had failed.

**Cause.** Only the same part's number ended a note.

**Fix.** A part's first note has the number of parts. With another number, any part ends it.

**Test.** `NotesTest.aRetryWithFewerPartsEndsTheNotesOfAll`.

**Cost.** Each part reads the first notes of those before it in its DIR.
