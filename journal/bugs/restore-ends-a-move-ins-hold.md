# The resume of a restore ends an import's hold too

**Found by** an independent tester (a model).

**How it shows.** A dictionary is lost while it moves in, and its backup is restored. After `resume --after` it takes loads, though the old system may still give codes.

**Cause.** A restore has one hold, and `resume --after` is a documented way to end it. Nothing passes on its original's.

**Fix.** None has been tried. [The manual](../../docs/backups.md#restoring) says to finish moving in first.

**Test.** `WitnessMemoryTest.theRestoreOfALostDictionaryKeepsItsImportsHold` expects the fault.
