# The advised `--since all` deleted the kept coded days

- **Found by:** An independent tester (a model).
- **Showed as:** After a change from days to hours, `load --since 20d` was refused and advised `all`, which left 30 of 40 rows.
- **Cause:** An old day lay astride the bound, and only bitmaps were guarded.
- **Fix:** Partitions that overlap are planned as one, and a duration takes in one that lies astride it. A copy that has had a bound remembers that, and is guarded like bitmaps.
- **Test:** `TableHistoryTest.codedDaysStayThroughAChangeFromDaysToHours`, `MirrorTest.aCopyThatHasKeptDaysIsNotMadeExactUnasked` and `MirrorTest.norDoesAnOldDayThatRetentionPassesOver`.
- **Cost:** A run with no `--since` is refused on a table that has kept days.
