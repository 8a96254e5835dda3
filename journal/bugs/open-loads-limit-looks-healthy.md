# At the limit of open loads, `status` said that loads can commit

**Found by:** an independent tester (a model), reading the code.

**How it showed:** With 1,024 loads open, every new one was refused, and all signals were clean.

**Cause:** The status knew nothing of the limit.

**Fix:** It is not ready, and gives the same sentence as the refusal. No load is aborted to make room: one without a writer goes after
`--abandon-after`.

**Test:** `StatusReportTest.itIsNotReadyWhileNoMoreLoadsMayOpen`.

**Cost:** None.
