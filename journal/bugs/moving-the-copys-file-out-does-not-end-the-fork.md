# Moving a copy's file out did not end its fork

**Found by** an independent tester (a model). Case: `moving-the-copys-file-out-does-not-end-the-fork`.

**How it showed.** Once another dictionary had been resumed, the refusal's advice no longer worked.

**Cause.** The relative's record was copied into the cluster's own entry.

**Fix.** Of a forked dictionary, only the cluster's own records are carried.

**Test.** `WitnessMemoryTest.aCopyStopsItsRunningOriginalOnlyOnceItIsResumed`.

**Cost.** None.
