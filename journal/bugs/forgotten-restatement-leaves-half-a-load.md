# A forgotten restatement left half of the load before it

**Found by** `OverlappingRunsTest.whileTheStoreFailsAndUsersDeleteAndForget`, at the fresh seed 9008082.

**How it showed.** A restatement was killed after it had replaced the files in `DIR`, and before those in a partition. After `forget --id`, readers took that partition for the whole output.

**Cause.** `forget --id` asked only whether that id's own files had gone.

**Fix.** It also refuses while a partition has files below the revision that the id has given `DIR`.

**Test.** `NotesTest.forgettingAHalfDoneRestatementLeavesNoHalfOfWhatItReplaced`.
