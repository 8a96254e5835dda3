# An earlier resume hid a move-in's hold from its backup

**Found by** an independent tester (a model).

**How it showed.** A dictionary that was moving in got `resume --nothing-lost`, and stayed held. Its backup was restored without that witness, and `resume --after` opened its loads.

**Cause.** [The restore](restore-ends-a-move-ins-hold.md) took any resume after the last import for the end of the hold.

**Fix.** Only a string that was loaded after the last import shows that.

**Test.** `WitnessMemoryTest`: `evenIfAResumeThatLiftedAStopFollowsTheImport` and `butNotIfTheMoveWasFinishedAndAStringLoaded`.

**Cost.** One more command after the restore of a dictionary that has moved in, but has had no new string since.
