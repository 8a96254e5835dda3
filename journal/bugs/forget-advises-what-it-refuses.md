# `forget` advised what it refuses

**Found by** an independent tester (a model), and the second case by a developer (a model) who followed that up.

**How it showed.** For an emptied day, `forget` said to name the hours that were in it, and for each hour that nothing could be recorded.
And if a retry had left a note in a deleted hour, `forget` recorded nothing and exited with 0. The next retry filled the hour.

**Cause.** The advice was written for partitions that a manifest names. A folder with only notes passed for one with a record.

**Fix.** Each is an error that says to remove the folder and forget it, which closes it to late hours too.

At first that held only for a lone note. A second tester (a model) got past it with `forget NOTE`, and with hours below. Now it holds wherever no run has finished.

**Test.** `FloorsTest.theAdviceForAnEmptiedDayLeadsToItsBeingForgotten` and the one after it.

A late hour that lands between the deletion and the `forget` [still hides the deletion](hour-leaves-no-trace.md).
