# A gate that was open already took copies on trust

**Found by** an independent tester (a model), reading the fix of [restored voters](restored-cluster-gives-codes-again.md). Case: `open-gate-forgets-its-doubt`.

**How it showed.** One voter lagged, one was a copy, and the third could not write and was then given up. Loads went on, and a confirmed code was given again.

**Cause.** A voter looked for copies only as its gate opened. Later rounds lower the floor without a second look.

**Fix.** Each round that sets the floor looks again.

**Test.** `LimitsTest.theOnlyOtherHolderCannotWriteAndIsThenGivenUp`.

**Cost.** None.
