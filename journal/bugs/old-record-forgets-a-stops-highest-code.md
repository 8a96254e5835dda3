# A witness forgot codes that only a stop or a drop knew

**Found by** an independent reader (a model), in [the list of what was left](old-record-keeps-a-dropped-dictionarys-code.md).

**How it showed.** The disks go back, and a dictionary stops for its lost code 2. Another is resumed. The record goes back, or the witness is replaced, and a leader writes it again. The disks go back once more, `resume --after 1` passes, and code 2 is given again. A drop under format 5 was the same.

**Cause.** A record could tell of a code only by a version, and the catalog had only the number.

**Fix.** Each record has [floors](../known-codes.md), and every `resume` in any cluster must name a code at or above them.

**Test.** `OldRecordTest.itLearnsTheHighestCodeOfAHistoryThatWasLostAndNeverResumed`, with a planted bug, `evenOnceThatDictionaryIsDropped`, and `KnownCodesTest.aNewWitnessLearnsOfTheCodesThatAStopTellsOf`.

**Cost.** About 20 bytes in the record for each such origin. A floor may be a code that was never confirmed, so a `resume` may retire one load's codes needlessly.

**No fix is possible** if the disks go back before any leader has written the record again. Every disk and the witness are then as they were before the code was given.
