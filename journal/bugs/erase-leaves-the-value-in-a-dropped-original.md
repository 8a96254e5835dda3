# Erase left the value in a dropped original

**Found by** an independent tester (a model). Case: `erase-leaves-the-value-in-a-dropped-original`.

**How it showed.** On a held restore it exited with 0, while the dropped original's files had the value. It was a regression of [keeping those files](restore-deletes-a-stopped-dictionarys-files.md).

**Cause.** Nodes looked only at the dictionary's own files.

**Fix.** A node is not done while it has files of a dropped dictionary of the same origin, and says what frees them.

**Test.** `HoldsAndStopsTest.anErasureIsNotDoneWhileADroppedOriginalKeepsTheValue`.

**Cost.** Such an `erase` must be run again after the `resume`.
