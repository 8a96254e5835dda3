# One row far in the future stopped every range of days

- **Found by:** An independent tester (a model).
- **Showed as:** An event had milliseconds for seconds, and so lay in the year 57971. `count` then refused every condition on order, as that cell was not a time.
- **Cause:** `Times` read only years of four digits, though it had written that text.
- **Fix:** It reads years with a sign, and times are compared as times. Their texts would put `+57971` before `2026`.
- **Test:** `AskedQuestionsTest.aYearOfFiveDigitsIsALaterTime`.
- **Cost:** None that was measured.
