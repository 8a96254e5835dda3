# A lost hold did not pass to the namesake

**Found by** an independent tester (a model). Case: `lost-hold-does-not-pass-to-the-namesake`.

**How it showed.** After a restore from before a move-in's `create`, the dictionary of that name took the old system's next code.

**Cause.** A name passed on its codes, and not its hold.

**Fix.** It passes on an import's hold too.

**Test.** `WitnessMemoryTest.aLostHoldPassesToTheDictionaryThatHasTheName`.

**Cost.** One more `resume`.
