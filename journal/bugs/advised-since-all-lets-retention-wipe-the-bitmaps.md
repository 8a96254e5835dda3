# The advised `--since all` let retention wipe the bitmaps

- **Found by:** An independent tester (a model).
- **Showed as:** With dates in text, `bitmap --since 20d` was refused and advised `all`. Retention then took ten days of bitmaps, with status 0.
- **Cause:** Bitmaps with no period are one partition, and the guard refused only to empty a whole one.
- **Fix:** Such bitmaps take a duration, and then only gain. Under `all` a loss is refused unless the source still has its earliest row, or `--restate all` is given. [The design](../kept-days.md) has the rule.
- **Test:** `TableHistoryTest.bitmapsWithNoPeriodOutliveTheEventsToo`, and the model.
- **Cost:** If the source is not partitioned by a time, any rewrite of it stops a job with `--since all`, until that has a duration or `--restate all`.
