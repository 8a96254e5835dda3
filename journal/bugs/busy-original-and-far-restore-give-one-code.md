# A busy original and its distant restore gave one code

**Found by** an independent tester (a model).

**How it showed.** The original began steady loads while its restore, 150 ms from the witness, was being resumed. Neither stopped.

**Cause.** An original that is ahead leaves it to the restore to stop, and wrote no [flag](busy-neighbour-stalls-a-shared-witness.md). So the restore passed over its entries, each of which was replaced before it could be read.

**Fix.** A cluster flags a dictionary as soon as it sees another's flag or record of that origin, and before it writes its next entry.

**Test.** `RivalsTest.anOriginalFlagsItselfBeforeItsRestoreIsResumed`. It does not stage the race.

**Cost.** The restore's cluster [waits](unread-rival-holds-up-all-loads.md) while it can't read the original.
