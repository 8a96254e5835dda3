# The witness forgot a lost dictionary

**Found by** an independent tester (a model). Case: `witness-forgets-a-lost-dictionary`.

**How it showed.** Once a stand-in of its name had been resumed and dropped, its old backup was resumed below its codes.

**Cause.** A record that was given up was no longer carried.

**Fix.** It is carried for ever, as dropped.

**Test.** `WitnessMemoryTest.aLostDictionaryOutlastsTheOneThatTookItsName`.

**Cost.** One record in each entry.
