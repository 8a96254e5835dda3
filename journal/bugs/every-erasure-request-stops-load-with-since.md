# Every delete of a user stopped `load --since`

- **Found by:** An independent tester (a model).
- **Showed as:** With hourly partitions, one leaves the duration at each run. A delete that touched it got that run and all later ones refused.
- **Cause:** Any replaced file there might have hidden new rows, so it was refused.
- **Fix:** The partition is left as it is. The run is refused only if the source surely has more rows there than the target.
- **Test:** `MirrorTest.aDeleteInADayThatHasJustLeftTheBoundStopsNothing`.
- **Cost:** That delete waits for a wider `--since`, like any other before the bound. Runs warn until then. Late rows go unmentioned only if exactly as many were deleted.
