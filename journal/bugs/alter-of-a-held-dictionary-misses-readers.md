# An alter of a held dictionary did not reach readers

**Found by** an independent tester (a model). Case: `alter-of-a-held-dictionary-misses-readers`.

**How it showed.** After `alter --as integer` during a move-in, `encode` found no code for `007`.

**Cause.** Readers go by a version's rule. The client commits an empty load for that, which a hold forbids.

**Fix.** The catalog adds the empty version along with the rule.

**Test.** `HoldsAndStopsTest.anAlterOfAHeldDictionaryReachesItsReaders`.

**Cost.** A field in `SetRule`. It needs format level 5.
