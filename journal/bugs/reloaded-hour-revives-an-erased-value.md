# The reload of a lost hour revives an erased value

- **Found by** an independent tester (a model). [An earlier fix](failover-brings-an-erased-value-back.md) had only added a step to the recipe.
- **How it showed.** A value was loaded and erased after the last backup. After a failover its hour was loaded again, and it decoded under a new code.
- **Cause.** A list hit only the codes that had been given or retired when it was written.
- **Fix.** The version that commits a list keeps the values that its history lacks. Nodes hide them in every answer, and the leader erases each that a load brings: see [the design](../erasure-by-value.md).
- **Test.** `ValueErasuresTest.aLostValueStaysErasedWhenItIsLoadedAgain` and the three after it. `HistoriesDrill` now loads erased values again.
- **Cost.** Only a dictionary that awaits values pays, in its nodes' memory and in its decodes. The design's page has the figures.
