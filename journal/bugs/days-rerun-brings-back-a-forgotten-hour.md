# A day's rerun brought back a forgotten hour

**Found by** an independent tester (a model).

**How it showed.** A day was at revision 2, and so was a later hour with its own `--out`. That hour was deleted and forgotten, and the day's unchanged command wrote it again.

**Cause.** `forget` took a folder that no manifest names for revision 1, so its floor became 2.

**Fix.** A deleted folder is taken to have had at least the revision of each restated folder above it.

**Test.** `FloorsTest.aRestatedDaysRerunDoesNotBringBackAnHourThatWasItsOwnOutput`.

**Cost.** `forget` reads the last log entry of each folder above.
