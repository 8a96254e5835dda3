# Two runs of one revision added up

**Found by** `OverlappingRunsTest.inAnObjectStore`, at the fresh seed 9007284.

**How it showed.** Two runs of one id and revision started together, with different files. Both exited with 0, and the folder had the files of both, though each lacked one of the other's.

**Cause.** The first had published in `DIR`, and not yet in its partition. The second was held only to runs that had begun before it.

**Fix.** A run is also held to the files of the unfinished run whose manifest it replaces.

**Test.** `NotesTest.aRunThatStartedBesideAnotherNeedsItsFilesOnceThatHasBegunToPublish`.
