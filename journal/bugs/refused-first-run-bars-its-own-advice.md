# A refused first run barred its own advice

- **Found by:** An independent tester (a model).
- **Showed as:** The first load advised `--as integer`, and that command was refused as another recipe.
- **Cause:** The empty table had its recipe from the start.
- **Fix:** A table that was never published takes any recipe, if its partitions fit. The recipe is set by the commit that publishes, and staged steps name theirs.
- **Test:** `TableHistoryTest.aRefusedFirstRunDoesNotBarItsOwnAdvice`.
- **Cost:** If the partitions differ, the empty table must still be dropped, or another named.
