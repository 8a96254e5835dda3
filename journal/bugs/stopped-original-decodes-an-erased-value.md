# A stopped original decoded a value that its successor had erased

**Found by** an independent tester (a model).

**How it showed.** After a switch-over had stopped the original, it lost its way to the witness. A value was erased in the new main cluster, and the original still decoded it 35 s later.

**Cause.** Only an unresumed restore's lease was bounded by a listing of the witness. A stopped dictionary got a whole lease from the last listing, however old, or from none.

**Fix.** A stop for another cluster's sake says so in the catalog (`Closure.hasRival`), so that a leader that has never read the witness knows it too. Such a dictionary's leases are bounded as a standby's are. Bounding those of every stopped dictionary was simpler, but one that has only lost loads must [go on decoding](stopped-dictionary-decodes-erased-values.md) while the witness is down.

**Test.** `FormerOwnersTest.onceStoppedItDecodesOnlyWhileItCanReadTheWitness`, with and without a restart.

**Cost.** Until its next `resume`, that original decodes nothing while the witness is down. The note needs format 6, so an older stop gets it when the leader first reads the witness after the upgrade.
