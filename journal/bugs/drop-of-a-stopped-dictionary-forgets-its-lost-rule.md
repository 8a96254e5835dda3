# A drop forgot a lost rule

**Found by** an independent tester (a model). Case: `drop-of-a-stopped-dictionary-forgets-its-lost-rule`.

**How it showed.** With no witness, a dictionary that had lost an `alter` was dropped and restored, and `resume` passed.

**Cause.** `Dropped` took the catalog's own rule.

**Fix.** It takes the lost one. Below format level 5 such a drop is refused until the alter is repeated.

**Test.** `WitnessMemoryTest.theDropOfAStoppedDictionaryKeepsTheRuleThatOnlyNodesRemembered`.

**Cost.** A field in `Drop`.
