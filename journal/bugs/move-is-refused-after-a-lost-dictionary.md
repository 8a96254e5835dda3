# A move was refused for a dictionary that had been given up

**Found by** an independent tester (a model).

**How it showed.** Once a restore had lost a whole dictionary, `resume --nothing-lost` was refused after every later move.

**Cause.** Only the cluster's own entries could show that it had gone on without one, and a moved cluster has none yet.

**Fix.** Its relatives' count too.

**Test.** `RulesOfOtherHistoriesTest.aMoveLosesNothingThoughAnEarlierRestoreLostADictionary`.
