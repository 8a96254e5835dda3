# A retry passed with fewer files

**Found by** the author of the rule (a model), by reasoning.

**How it showed.** A run of `a b c` was killed before its commit. A run of `a` then exited with 0, and the hour passed for whole. If the first had not listed its inputs, any run passed.

**Cause.** Taking a damaged file out must work, and nothing told it from losing one.

**Fix.** A run that fails on an input names it in its last note, and only those may be left out. Until it has listed them, a note has its PATHs, unless it fails on those.
An hour that is refused for its revision keeps its list too, as a tester (a model) found it must.
[Output folders](../output-folders.md#what-leaves-the-same-requests-and-files) has what still passes.

**Test.** `NotesTest.itMayLeaveOutOnlyTheInputThatARunFailedOn` and the two beside it, `OwnFilesTest.aRetryMayLeaveOutTheDamagedFileAndNoOther`, and the promise MISSED of `OverlappingRunsTest`.

**Cost.** One more flushed note. Taking out files that no run has blamed needs `forget NOTE`.
