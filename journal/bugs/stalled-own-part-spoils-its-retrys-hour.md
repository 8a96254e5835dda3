# A stalled part spoilt its retry's hour

**Found by** an independent tester (a model).

**How it showed.** Readers refused the hour after two exits with 0.

**Cause.** The part replaced the retry's manifest with one of another random load id.

**Fix.** It keeps the manifest of a run that began later.

**Test.** `PublishingTest.aStalledPartOfALoadWithNoIdLeavesItsRetrysManifest`.

**Cost.** None.
