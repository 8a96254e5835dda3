# A second restore hid a lost rule

**Found by** an independent tester (a model). Case: `second-restore-hides-a-lost-rule`.

**How it showed.** A held restore was altered, dropped and restored again. `resume` no longer told of the original's kind, and `007` got a second code.

**Cause.** Only the rule with the highest number was kept, but each restore counts on from its backup's.

**Fix.** Every rule is kept that no later alter of its own dictionary, and no resumed restore in its cluster, has outnumbered. If they differ, the refusal lists all.

**Test.** `WitnessMemoryTest.aCopyThatWasNeverResumedHidesNoRuleOfItsOriginal`.

**Cost.** Differing copies need `--old-rule`. Below format level 5, a copy with more alters than its original still hides it.
