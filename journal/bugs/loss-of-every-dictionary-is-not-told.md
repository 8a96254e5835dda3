# The loss of every dictionary was not told

**Found by** an independent tester (a model). Case: `loss-of-every-dictionary-is-not-told`.

**How it showed.** After a restore from before the first `create`, `status` was clean and loads went on.

**Cause.** There was no dictionary to stop.

**Fix.** `status` tells of it, the witness is left as it is, and the next dictionary starts stopped.

**Test.** `WitnessMemoryTest.theLossOfEveryDictionaryIsToldAndStopsTheNext`.

**Cost.** None.
