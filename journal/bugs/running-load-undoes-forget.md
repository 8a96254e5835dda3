# A running load undid `forget`

**Found by** an independent tester (a model).

**How it showed.** A day that was deleted and forgotten during a rerun came back.

**Cause.** A new log starts at 1, and writers compared only numbers.

**Fix.** A head is a number and a run. An entry that lowers a floor is undone.

**Test.** `PublishingTest.aPartitionThatIsForgottenDuringARerunStaysAway`.

**Cost.** A listing and a read for each look at the head.
