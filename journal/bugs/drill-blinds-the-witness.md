# A rehearsal blinded the witness

**Found by** an independent tester (a model). Case: `drill-blinds-the-witness`.

**How it showed.** After one rehearsal at the standby's addresses, a real restore there was resumed below confirmed codes.

**Cause.** Those addresses had been set apart for good.

**Fix.** As for [the stalled original](stalled-original-gives-codes-again.md). A fresh copy inherits no [stored list](upgrade-stops-a-cluster-that-once-had-a-drill.md). The rehearsal now stops the original, so the tester's case was rerun with a `resume` of that added.

**Test.** `WitnessMemoryTest.aRehearsalAtTheStandbysAddressesHidesNothingFromARealRestore`.

**Cost.** The same.
