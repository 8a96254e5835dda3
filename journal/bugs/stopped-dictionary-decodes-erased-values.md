# A stopped dictionary decoded erased values

**Found by:** an independent tester (a model), who saw it once after switching an only voter between two histories. Those steps were not kept.

**How it showed:** In the simulator: erase a value, and put back every disk from before. The witness stops loads, and `resume` is refused for the lost erasure. Yet pinned reads decoded the value.

**Cause:** Readers asked the leader only for the catalog's newest erasure. Also, a node compared erasures by their numbers, so one left in an abandoned history took its own for the reader's.

**Fix:** The leader tells a reader if the stopped dictionary lacks an erasure that the witness knows of, and the decode fails with `HALTED`. A decode names its erasure's era too, and a node of another history refuses it.
The first check is the reader's: 0.5.0's don't ask, and one that finds no leader goes on.

**Test:** `LostErasuresTest.aStoppedDictionaryDecodesNothingWhileItLacksAKnownErasure` and the two after it, `ForkedErasuresTest`.

**Cost:** Such a dictionary decodes nothing until its folders are back or it is resumed, since the witness doesn't know which codes were erased. Encodes go on.
