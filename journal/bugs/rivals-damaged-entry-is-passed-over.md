# A rival's damaged entry was passed over

**Found by** an independent tester (a model), from the code.

**How it showed.** A restore in another cluster gave codes, and its entry in the witness was then damaged. The original came back, and gave the same codes.

**Cause.** A damaged entry, or one of a later format, counted as read, even if its cluster had [flagged](busy-neighbour-stalls-a-shared-witness.md) the dictionary.

**Fix.** It counts as [unreadable](neighbours-unreadable-entry-stops-loads.md).

**Test.** `RivalsTest.norIsADamagedOneEvenByALeaderThatNeverReadIt`.

**Cost.** The original's cluster [waits](unread-rival-holds-up-all-loads.md) until an operator acts.
