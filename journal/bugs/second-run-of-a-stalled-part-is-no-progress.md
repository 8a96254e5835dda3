# A stalled part's second run counted as no progress

**Found by** an independent tester (a model), reading the fix of stalled-part-hangs-the-rest.

**Showed as** the other parts failing at `--timeout`, while a second run of the stalled one read steadily.

**Cause.** `Roster` ignored a second run until it had read its share, and the first run's heartbeats had stopped counting.

**Fix.** Rows that a second run reads count as the load's work. **Test:** `SteadyLoadsTest.aPartThatReadsSlowlyIsWaitedFor`. **Cost:** none.
