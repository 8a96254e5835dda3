# Sound retries that are refused

**Now a limit. Found by** independent testers (models). 0.5.0 has both, and no fix was tried. No count is wrong, but readers wait until the note that their refusal names is forgotten, or the next revision is loaded.

| The retry | Cause |
|---|---|
| Leaves out a partition that was restated since, and the failed run had not come to commit | That run's listing has only digests of its names, which don't tell their partitions. |
| Has another number of parts, and the failed parts had come to commit | Each new part is held to the names of every old one. Only listings are [pooled](retry-passes-with-fewer-files.md#another-number-of-parts). |

Under [the rule for retries](../retries-and-fences.md#a-retry-has-every-input) both take the next revision. The first is narrower, since a run now names its files as soon as it has judged its folders.

**Test.** `NotesTest.oneThatHadOnlyListedThemThenTakesTheNextRevision` and `soItDoesForPartsThatFailedAtTheirCommit` pin the way on.
