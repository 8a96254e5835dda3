# A failback at the same code leaves the restore open

**Found by** an independent tester (a model).

**How it shows.** A restore and then its original are resumed after one code. Both stay open, and the first to load stops the other. No code is confirmed twice.

**Cause.** Each one's resume covers the other's size, and no record says which came last.

**Fix.** None has been tried. A resume would have to name those that it overrules.

**Test.** `RivalsTest.aFailbackAtTheSameCodeStopsTheRestore` expects the fault. `ofTwoThatWereResumedAfterOneCodeAtMostOneGivesTheNext` loads into both at once.
