# A day in another zone was answered with other hours

- **Found by:** An independent tester (a model).
- **Showed as:** New York's 5 January, asked of daily bitmaps, gave the count of the 6th in UTC. `--require` moved India's day back by half an hour.
- **Cause:** A period's start was compared as if it were an instant, and a required range dropped its bounds' minutes.
- **Fix:** A time that lies inside a cell's period is refused, and so is a range of hours that are not whole in UTC. So is a date as the value of `=` among hours, which counted only midnight's. See [the design](../questions-as-they-were-asked.md).
- **Test:** `AskedQuestionsTest.aTimeInsideAPeriodIsRefused` and `TableFieldsTest.aDayInAnotherZoneIsRefusedThoughItsFileIsRuledOut`.
- **Cost:** A job that passes the present minute as a bound must round it.
