# The resume of a restore ends an import's hold too

**Found by** an independent tester (a model).

**How it shows.** A dictionary is lost while it moves in, and its backup is restored. After `resume --after` it takes loads, though the old system may still give codes.

**Cause.** A restore has one hold, and `resume --after` is a documented way to end it. Nothing passes on its original's.

**Fix.** `resume --after` only retires codes if the witness shows that the original was moving in, or if no string follows the backup's last import. The first fix asked for no resume after it, but a tester showed that [some leave the hold in place](earlier-resume-hides-a-move-ins-hold.md). A move that began after the backup is known only to the witness.

**Test.** `WitnessMemoryTest`: `theRestoreOfALostDictionaryKeepsItsImportsHold` and `soDoesThatOfABackupFromTheMoveWithNoWitness`.

**Cost.** One more command for such a restore, even if the move was finished after the backup.
