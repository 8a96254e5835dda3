# A failed run could never be made good

**Found by** an independent tester (a model).

**How it showed.** Its rerun was refused once a partition had been restated alone.

**Cause.** Only DIR's owner passed over an outranked folder.

**Fix.** So does the retry of a run that had surveyed it.

**Test.** `FloorsTest.aFailedRunIsMadeGoodWithoutThePartitionThatWasRestatedSince`.

**Cost.** None. A run that failed before it came to commit [is still refused](sound-retries-that-are-refused.md), as in the tester's script.

**A later form.** An `encode` that failed while writing had not named its files, so no retry could leave out the restated day. A run now names them as soon as it has judged its folders. The test is `NotesTest.aRunThatHadNamedItsFilesIsMadeGoodWithoutARestatedPartition`.
