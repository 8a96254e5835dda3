# A stopped dictionary decoded erased values

**Found by:** an independent tester (a model), who saw it once after switching an only voter between two histories. Those steps were not kept. A second reader (a model) found the first fix's gaps.

**How it showed:** In the simulator: erase a value, and put back every disk from before. The witness stops loads, and `resume` is refused for the lost erasure. Yet pinned reads decoded the value.

**Cause:** Readers asked the leader only for the catalog's newest erasure. Also, a node compared erasures by their numbers, so one left in an abandoned history took its own for the reader's.

**Fix:** The leader tells a reader if the stopped dictionary lacks an erasure that the witness knows of, and the decode fails with `HALTED`. A decode names its erasure's era too, and a node of another history refuses it.

That was the first fix, and only the reader checked. The value still decoded for a reader of 0.5.0, for one that found no leader, and after a restart with the witness down. A `resume` with an emptied witness also asked for no `--erase-again`. So now:

- The catalog notes the lost erasure with the stop (`Command.ErasureLost`).
- Pulses name such dictionaries, and each node refuses their decodes until a pulse says otherwise.
- Until a new leader has tried the witness, nodes go by their own reading of it. One that has just started decodes nothing before its first word from either, for 2 s at most.

Two suspicions were wrong. Exports, Spark and the gateway use the same decode. And a witness that hangs or fails held up no decode of a dictionary that had lost only loads.

**Test:** `StoppedDecodesTest`, `LostErasuresTest.aStoppedDictionaryDecodesNothingWhileItLacksAKnownErasure` and the two after it, `ForkedErasuresTest`.

**Cost:** [Such a dictionary decodes nothing](lost-erasure-stops-pinned-decodes.md). The note needs format 5, so disks from before the upgrade know of the loss only while the leader has read the witness.
