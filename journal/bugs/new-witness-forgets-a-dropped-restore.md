# A new witness forgot the codes of a dropped restore

**Found by** an independent reader (a model), from [the admission](old-record-keeps-a-dropped-dictionarys-code.md#what-it-cost), and shown on real processes.

**How it showed.** A restored dictionary took loads and was dropped. The witness was replaced. A second cluster restored an older backup, a plain `resume` passed, and a confirmed code went to another string.

**Cause.** A catalog that gave up its witness deleted its records of dropped restores, since they might have been rehearsals.

**Fix.** It keeps them. What 0.7.0 has deleted already reaches the witness as [a floor](../known-codes.md), from the drop's highest code.

**Test.** `KnownCodesTest.aNewWitnessLearnsOfADroppedRestore`, and `OldRecordTest`, whose case had required the bug. `HistoriesTest` catches the planted bug.

**Cost.** A cluster that has rehearsed a restore, and later takes the real witness, stops the original if the rehearsal had higher codes. Nothing tells a rehearsal from a takeover, and only one of the two mistakes can be mended.
