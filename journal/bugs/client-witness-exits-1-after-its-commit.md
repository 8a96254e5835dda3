# A writer that alone remembered a lost version was told that its load had not committed

**Found by** an independent tester (a model), on real processes. Case: `client-witness-exits-1-after-its-commit`.

**How it showed.** A writer was paused before it heard of its commit, and every folder went back to a snapshot. It advised putting the newest folders back, and exited with 1. Those held its commit.

**Cause.** The leader withheld its verdict on a withdrawal only if the dictionary was stopped, and a client's word stops none.

**Fix.** A withdrawal names the versions that the writer has seen, as a `Begin` does. If one is lost, and the run had read its input, the outcome is unknown.

**Test.** `OldCatalogTest.norIfItAloneRemembersThatTheCatalogIsOld`.

**Cost.** A field that earlier releases skip.
