# A retry filled a forgotten hour again

**Found by** the author of `forget` (a model), by reasoning.

**How it showed.** An hour was loaded with `--revision 2 --overwrite`, deleted and forgotten. Its retry exited with 0, and the rows were back. So did its day's command at revision 2, even if the hour had been at 7.

**Cause.** The hour's revision went with its log. An option of the run stood for consent, and a retry repeats its options.

**Fix.** Such a folder takes no run until `forget --reopen N`, which no retry of a load repeats. A floor that no earlier command can have, such as the time, would have shut out the day's later revisions for good.
A partition that 0.5.0 forgot is closed by forgetting it again.

**Test.** `FloorsTest.aForgottenHourTakesNoRunUntilItIsReopened` and `aRestatementThatIsUnderWayDoesNotOpenAForgottenHour`; the promise FORGOTTEN of `OverlappingRunsTest`.

**Cost.** One more command before a deleted folder is filled again.
