# A client's state file went back

**Found by:** an independent tester (a model), reading the code.

**How it showed:** After loads from eight threads, the file held an older version than one that had been confirmed.
In `other-address-erases-a-sighting`, a slow command did the same to another.

**Cause:** Writers read, changed and replaced the file with no order among them.

**Fix:** A writer makes its draft, deletes the others' drafts, and only then reads. Its rename fails if another came between, and it tries again. A lock on the
file was not used, since a paused program would hold up all others.

**Test:** `SeenHistoryTest.aSlowWriterNeverTakesTheFileBack`.

**Cost:** One more read and a listing of the folder for each new version. Programs of the last release don't take part, and can still set the file back.
