# A stalled original gave its restore's codes again

**Found by** an independent tester (a model). Case: `stalled-original-gives-codes-again`.

**How it showed.** A paused cluster was restored elsewhere and resumed. When it woke, it confirmed the same code.

**Cause.** A relative that wrote during a leader's term was set apart for good.

**Fix.** No relative is set apart, and the second listing covers their entries. `witness.pml` finds a violation without either rule.

**Test.** `WitnessMemoryTest.aCopyStopsItsRunningOriginalOnlyOnceItIsResumed`, which replaces `aCopyBesideItsRunningOriginalNeverStopsIt`.

**Cost.** A copy that is resumed on its original's witness stops the original.
