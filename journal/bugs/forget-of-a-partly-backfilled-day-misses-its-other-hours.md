# Forgetting a partly backfilled day missed its other hours

**Found by** an independent tester (a model).

**How it showed.** A backfill ended within a day, and hourly jobs wrote the rest. After the day was deleted and forgotten, an hourly job's retry brought its rows back.

**Cause.** `forget` recorded the PATH itself only if it had found nothing else.

**Fix.** A deleted folder is recorded whether or not partitions are known below it.

**Test.** `FloorsTest.forgettingAPartlyBackfilledDayCoversItsOtherHours`.

**Cost.** A new hour of such a day needs a higher revision and `--overwrite`, as in any forgotten day.
