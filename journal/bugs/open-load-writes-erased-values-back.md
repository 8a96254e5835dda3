# An open load wrote erased values back

- **Found by:** An independent tester (a model).
- **Showed as:** A load had offered some new values, which another then committed. They were erased, and `erase` said "gone". The first load then wrote them to all three nodes.
- **Cause:** `Erasures.check` looked only at finished files.
- **Fix:** From the pulses a node keeps a size that each attempt's base is known to reach (`LoadBases`). It waits for every attempt, open or still held in memory, whose base may be below an erased position.
  The client then asks all nodes a second time, since one may have copied from another meanwhile. Going by the offers that a node has would miss a load that has yet to send any.
  Waiting for every attempt that was open at the erasure would let any long load hold up the erasure of an old value.
- **Test:** `ImportAndEraseTest.aLoadFromBeforeAnErasureGetsTheOldCodeAndLeavesNoBytes`, which had expected no wait, and `anErasureDoesNotWaitForALoadThatBeganAfterItsValueWasAdded`.
- **Cost:** An erasure just after the load of its value waits about 4 s for that load's spool to go. A node that has restarted waits for all loads that were open then.
