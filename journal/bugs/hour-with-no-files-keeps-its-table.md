# An hour with no files kept its table

**Found by** an independent tester (a model).

**How it showed.** Its withdrawn users were still counted.

**Cause.** `bitmap` refused a finished output that has no files.

**Fix.** It replaces its own output with an empty one.

**Test.** `RestatedTablesTest.anHourThatIsRestatedToNoFilesLeavesTheCounts`.

**Elsewhere.** `decode` refused such an hour and its table too, so the values that it had written for them could not be restated away. It now writes an output with no files (`EmptyHourTest`).

**Cost.** None.
