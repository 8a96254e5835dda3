# A failed restore barred a new witness

**Found by** an independent tester (a model). Case: `failed-restore-bars-a-new-witness`.

**How it showed.** `resume --nothing-lost` asked for a `drop`, and `drop` for that resume.

**Cause.** The resume covered unfinished restores, which refuse it, and every drop needed the witness.

**Fix.** The resume leaves them out, and they can be dropped while the witness is missing.

**Test.** `HoldsAndStopsTest.anUnfinishedRestoreBarsNoNewWitness`, `andCanBeDroppedWithoutOne`.

**Cost.** None.
