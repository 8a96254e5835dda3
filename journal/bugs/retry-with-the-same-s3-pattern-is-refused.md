# A retry with the same S3 pattern was refused

**Found by** an independent tester (a model).

**How it showed.** A load of `in/*.csv` failed on a damaged file. Once that was written again under a new name, the same command was refused for its "other inputs".

**Cause.** The note held a digest of the pattern's matches.

**Fix.** It holds a digest of the PATHs as given.

**Test.** `NotesTest.aPatternIsTheSamePathWhateverItMatches`.

**Cost.** None.
