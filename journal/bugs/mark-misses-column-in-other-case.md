# mark-misses-column-in-other-case

Found by an independent tester (a model), reading the code.

**How it showed.** `mark` exited 0 on a table with names in capitals, and left its codes unmarked.

**Cause.** It stored the mark under the name that was asked for, and not the one that it found.

**Fix.** `MarkTask` passes the name that it found.

**Test.** `StaleMarksTest.markFindsTheColumnInAnotherCase`.

**Cost.** None.
