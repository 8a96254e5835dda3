# A failed append to a restated hour was not missed

**Found by** an independent tester (a model).

**How it showed.** A late file was appended without the hour's revision, while the cluster was away. Readers counted the hour without it.

**Cause.** Its note was below the floor. Only the folder's refusal, which it never reached, left one at the floor.

**Fix.** An appended id that is new to the folder leaves that note as it begins.

**Test.** `FloorsTest.aNewIdThatFailsBeforeItMeetsTheFloorIsMissedAndAStragglerIsNot`.

**Cost.** An appended hour reads the log's last entry once more.
