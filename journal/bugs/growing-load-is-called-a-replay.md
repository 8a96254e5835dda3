# A load with new files is called a replay

**Found by** an independent tester (a model).

**Showed as** "100 new strings ... This was a replay of an earlier run", and `"replayed":true`, from a load with no `--id` over a folder that had grown. Its output was right.

**Cause.** Any run that made an earlier job's files again counted as a replay.

**Fix.** One that has more files than those jobs doesn't.

**Test.** `RestatingTest.aLoadWithMoreFilesIsNoReplay`. `ReplaysTest.aLoadWithNoIdReplacesOnlyTheSameFiles` had expected `true` of such a load, against the manual, and now expects `false`.

**Cost.** None.
