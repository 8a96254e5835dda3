# A new `--also` column stranded the bitmaps

- **Found by:** An independent tester (a model).
- **Showed as:** Once the coded table was made again, the bitmaps were refused, with the advice to drop them.
- **Cause:** Their recipe had the coded table's UUID, and one message served every target.
- **Fix:** The recipe has the events' UUID and columns. No message advises dropping a table that may be the only record. Another order of `--by` is still refused, since the target's field ids go by it.
- **Test:** `TableHistoryTest.bitmapsGoOnWhenTheCodedTableIsMadeAgainWithAnotherColumn` and `TableHistoryTest.tablesOfTheLastReleaseGoOnAndKeepTheirDays`.
- **Cost:** The first run rewrites the recipe, and 0.7.0 then refuses the table.
