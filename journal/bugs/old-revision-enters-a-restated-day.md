# An old revision entered a restated day

**Found by** an independent tester (a model).

**How it showed.** A queued hour added its rows beside the day's revision 2.

**Cause.** A new folder was judged by its own log alone.

**Fix.** Writers read the floors above. The refused run can't be told from a new hour, so it keeps its note. The case was therefore run with one more step, the `forget NOTE` that the refusal prints.

**Test.** `FloorsTest.aNewHourOfARestatedDayNeedsItsRevisionAndIsMissedUntilThen`.

**Cost.** A request for each folder above. New hours of a restated day need its revision.
