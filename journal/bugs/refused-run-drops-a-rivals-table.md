# A refused run could drop a rival's table

- **Found by:** It was a stated limit, found by reading.
- **Showed as:** A run that its catalog refused looked at its empty table and then dropped it, in two requests. A rival might have published between them.
- **Cause:** No catalog drops a table on a condition.
- **Fix:** No run drops a table. The empty one stays, and any later run can use it.
- **Test:** `MirrorTest.aRefusedRunLeavesItsTableToARivalThatNeedsNoBranch`.
- **Cost:** An empty table is left behind.
