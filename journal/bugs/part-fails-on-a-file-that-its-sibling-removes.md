# A part of a restatement fails on a file that another part has just removed

**Found by** one run of `ReplaysTest.restatingReplacesJustTheFoldersThatAreWrittenTo` on a busy machine.

**Showed as** exit status 3 after the commit: "The output can't be written to out: out/dt=1/a.txt: no such file or folder".

**Cause.** Each part takes the real path of an old file, to see that it is no input. `LocalFile.real` asked whether the file exists, and then resolved it, and the other part could delete it between. That run left no stack trace, so this is from reading the code.

**Fix.** A file that vanishes meanwhile is resolved as a missing one is.

**Test.** `VanishingFileTest`, which fails with the same exception without the fix.

**Cost.** None.
