# A lost load that added nothing, right after a resume, stops nothing

**Open. Found by** the simulator, at seed 8300219 of 40c2edec.

**How it shows.** With no witness, a dictionary is resumed, and its next load has no new string. Every voter then gets the catalog from before that load.
Nodes have seen the version, but the dictionary stays open, and another load takes that version's number. No code is given twice.

**Cause.** `Lineage.isResumedAfter` judges by size alone. The lost version is no larger than the resumption, so `Sightings` takes it for one that the operator gave up.
The first guess, that `AmnesiaDrill` asked too much, was wrong.

**No fix has been tried.** A version that is later than the resumption, and of an era that the lineage has from there on, was not given up. `resume` would then
have to make a new version for a code that it has been told already, which it now takes for a repeat.

**Test.** `LossAfterResumeTest.soDoesOneThatAddedNothing` is expected to fail.
