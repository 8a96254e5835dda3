# The advice for a late file left the hour unreadable

**Found by** an independent tester (a model).

**How it showed.** A late file was appended to a restated hour without its revision. With a new id, as the refusal advised, it passed, but readers still refused the hour.

**Cause.** The refused run leaves a note that only its own id ends.

**Fix.** An appended id that the folder has never had is told to keep that id.

**Test.** `RevisionsTest.aHigherRevisionReplacesItAndALowerOneIsRefused`, and for an old id `FloorsTest.anEmptiedFolderThatIsFilledAgainTakesNewIdsAndNoOldOnes`.

**Cost.** That refusal reads the log once more.
