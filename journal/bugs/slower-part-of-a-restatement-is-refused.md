# The slower part of a restatement was refused its own file

**Found by** an independent tester (a model), reading the code.

**Showed as** exit status 3 and "exists already", with no fault, when a day was restated in parts under the same file names. Readers were refused until that part was run again.

**Cause.** The faster part takes all of the day's files out of the old manifest, and leaves those that another part has claimed. That part's last look took its file for another program's, which `--replace-partitions` no longer removes.

**Fix.** A run remembers the files that it was found to replace, and may replace them while they are unchanged.

**Test.** `UnfinishedTest.theSlowerPartOfARestatementStillReplacesItsFile`.

**Cost.** None.
