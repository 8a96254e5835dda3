# A busy original and its distant restore gave one code

**Found by** an independent tester (a model).

**How it showed.** The original began steady loads while its restore, 150 ms from the witness, was being resumed. Neither stopped.

**Cause.** An original that is ahead leaves it to the restore to stop, and wrote no [flag](busy-neighbour-stalls-a-shared-witness.md). So the restore passed over its entries, each of which was replaced before it could be read.

**Fix.** A cluster flags a dictionary as soon as it sees another's flag or record of that origin, and before it confirms anything more.
That alone left a gap, found by reading: the original's first flag can land during the restore's last listing, which then shows none of its files. So a round that writes a flag begins again.
The restore thus reads twice after its own flag, and an original that hides from the first read has flagged itself before the second. The witness's model has no rivals, so this is argued only.

**Test.** `RivalsTest`: `anOriginalFlagsItselfBeforeItsRestoreIsResumed`, `aRestoreLooksForItsOriginalAgainOnceItHasFlaggedItself` and `anOriginalThatMeetsItsRestoreInMidRoundFlagsItselfBeforeItConfirms`. They stage the race by hiding files.

**Cost.** The restore's cluster [waits](unread-rival-holds-up-all-loads.md) while it can't read the original.
