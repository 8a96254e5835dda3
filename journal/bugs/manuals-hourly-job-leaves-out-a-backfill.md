# The manual's hourly job left out a backfill

- **Found by:** An independent tester (a model).
- **Showed as:** Days older than `--since` got no bitmaps. The run said that it was up to date, and `count` gave 10 of 40. Late rows, and rows with no time, were left out in the same way.
- **Cause:** `--since` chose what to add, as well as what might be removed.
- **Fix:** Every partition gains. A coded partition whose files the source has rewritten can't, and each run says so if the source may have more rows there.
- **Test:** `TableHistoryTest.theHourlyJobGainsBackfillsAndRowsWithNoTimeAfterAnyOtherRun`, `MirrorTest.daysBeforeTheBoundGainRowsAndLoseNone` and `MirrorTest.ofAnOlderSuchDayEachRunWarns`.
- **Cost:** A first run takes in all of the source, whatever its `--since`. Each rewrite of an older partition adds its bitmaps once more.
