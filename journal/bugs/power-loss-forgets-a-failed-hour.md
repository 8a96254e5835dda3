# A power loss forgot a failed hour

**Found by** an independent tester (a model).

**How it showed.** The day was counted without it.

**Cause.** The first note was not flushed.

**Fix.** It is, with the folders that were made for it.

**Test.** `FlushingTest.theFirstNoteIsOnDiskBeforeTheInputIsListed`.

**Cost.** Three or more flushes at the start.
