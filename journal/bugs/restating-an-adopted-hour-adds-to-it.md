# Restating an adopted hour added to it

**Found by** an independent tester (a model).

**How it showed.** `h1.r2.csv` lay beside `h1.csv`.

**Cause.** The hour had an id that `adopt` made up, and names were compared with their `.rN`.

**Fix.** They are compared without it. The refusal gives the id.

**Test.** `AdoptionTest.anHourThatHadNoIdIsRestatedUnderTheOneThatTheRefusalGives`.

**Cost.** None.
