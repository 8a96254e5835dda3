# A late copy of a note stopped a finished hour

- **Found by:** An independent tester (a model).
- **Showed as:** Readers refused the hour after exit status 0.
- **Cause:** A request that had been sent twice reached the store after its run had deleted the note.
- **Fix:** Readers pass over a note whose run has its manifests there and in DIR, and at most one note in DIR. Until it has published
  everything, such a run has at least two.
- **Test:** `OnePictureTest.aLateCopyOfANoteStopsNoReader`.
- **Cost:** None. Two late copies, or one after a replay, still need a rerun.

**Since then.** That excused only one late note, and only while its run's manifest stood. [A finished run now says so](../retries-and-fences.md#finished-runs), and none of its notes count. The test is `NotesTest.theNotesOfAFinishedRunNeverCount`.
