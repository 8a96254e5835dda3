# A lost load that added nothing, right after a resume, stops nothing

**Found by** the simulator, at seed 8300219 of 40c2edec.

**How it shows.** With no witness, a dictionary is resumed, and its next load has no new string. Every voter then gets the catalog from before that load.
Nodes have seen the version, but the dictionary stays open, and another load takes that version's number. No code is given twice.

**Cause.** `Lineage.isResumedAfter` judges by size alone. The lost version is no larger than the resumption, so `Sightings` takes it for one that the operator gave up.
The first guess, that `AmnesiaDrill` asked too much, was wrong.

**Fix.** A version that is later than the resumption, and of an era that the lineage has from there on, was not given up. The leader halts for it, and the next `resume` makes a version in a new era.

If the load was the first of a new leader, the nodes can't tell, since the catalog doesn't know that era. The witness can, and [every cluster now has one](../witness.md#every-cluster-has-one).

**Test.** `LossAfterResumeTest.soDoesOneThatAddedNothing` and `onlyTheWitnessTellsOfOneThatWasANewLeadersFirst`.
