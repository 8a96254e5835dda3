# An upgraded neighbour barred an old cluster's restore

**Found by** an independent tester (a model). Case: `upgraded-neighbour-bars-an-old-clusters-restore`.

**How it showed.** A cluster of 0.5.0 could not resume a restore, since it reads every entry of a shared witness. It was a regression.

**Cause.** The entries' new fields made them format 5.

**Fix.** They are skippable, and still written only from level 5 on. The schema's rule against that is for what voters must agree on.

**Test.** `WitnessMemoryTest.aNeighbourOfFormat4CanReadItsEntries`.

**Cost.** None.
