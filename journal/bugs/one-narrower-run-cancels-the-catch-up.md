# One narrower run cancelled the catching up

- **Found by:** An independent tester (a model).
- **Showed as:** After an outage, one run with today's date as `--since` kept the job from ever adding the days between.
- **Cause:** The last run's time was taken for how far the whole target was current.
- **Fix:** There is no catching up any more, since every run adds every unit that the target lacks.
- **Test:** `TableHistoryTest.theHourlyJobGainsBackfillsAndRowsWithNoTimeAfterAnyOtherRun`.
- **Cost:** None.
