# A drop was not witnessed

**Found by** an independent tester (a model). Case: `unwitnessed-drop-comes-back`.

**How it showed.** The only open dictionary was dropped beside a stopped one. After a restore it took loads again.

**Cause.** Nothing was written while none was open, and `drop` didn't check.

**Fix.** Such a round writes the drop, and nothing new of the stopped dictionaries. `drop` and its repeats wait for that.

**Test.** `WitnessMemoryTest.theDropOfTheLastOpenDictionaryIsWitnessed`.

**Cost.** None.
