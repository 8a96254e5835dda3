# A retry passed with fewer files

**Found by** the author of the rule (a model), by reasoning.

**How it showed.** A run of `a b c` was killed before its commit. A run of `a` then exited with 0, and the hour passed for whole. If the first had not listed its inputs, any run passed.

**Cause.** Taking a damaged file out must work, and nothing told it from losing one.

**Fix.** A run that fails on an input names it in its last note, and only those may be left out. Until it has listed them, a note has its PATHs, unless it fails on those.
An hour that is refused for its revision keeps its list too, as a tester (a model) found it must.
[Output folders](../output-folders.md#what-leaves-the-same-requests-and-files) has what still passes.

**Test.** `NotesTest.itMayLeaveOutOnlyTheInputThatARunFailedOn` and the two beside it, `OwnFilesTest.aRetryMayLeaveOutTheDamagedFileAndNoOther`, and the promise MISSED of `OverlappingRunsTest`.

**Cost.** One more flushed note. Taking out files that no run has blamed needs `forget NOTE`.

## Another number of parts

Four parts that were killed with `a b c d` were made good by two with `a b c`, since no part knew the others' files. So they were by one run of `a b c`: beside the last part's `d` it looked like a new export.

**Fix.** `Listings` compares what all of the retry's parts have listed in the folder with what all failed parts had. Each part lists before it looks, so the last sees all, and refuses before the commit.
On separate disks a part sees no other, so it looks again after the commit, and refuses if its own folder lacks a file.

A tester (a model) found that parts which had failed before listing anything owed nothing, as only whole runs noted their PATHs. Parts now do too. That tester also had a retry refused whose parts had PATHs of their own, and it now passes.

**Test.** `NotesTest.aRetryWithAnotherNumberOfPartsNeedsAllTheirFiles` and the tests after it. MISSED no longer excuses such a retry. Separate disks have no test.

**Cost.** Moving a failed part's files to another machine's disk needs `forget NOTE`, and that refusal comes after the commit.

## The excuses are gone

A blamed file that had gone, and as many files under new names, still passed after those fixes. [The rule for retries](../retries-and-fences.md#a-retry-has-every-input) has replaced all of the excuses above, and `Listings` with them.

**Test.** `NotesTest.leavingOutTheInputThatARunFailedOnTakesTheNextRevision`, `aRerunNeedsAllThatWasListedOrTheNextRevision` and `anotherNumberOfPartsTakesTheNextRevision`.
