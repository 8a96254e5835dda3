# A rival that can't be read holds up every dictionary

**Found by** an independent tester (a model).

**How it shows.** Another cluster has flagged one dictionary, and its entry is gone, damaged, unreadable, or replaced too fast. All loads wait, and the message names the way on.

**Cause.** A round of the witness succeeds or fails as a whole.

**Fix.** None has been tried. The round would have to leave that one dictionary's record as it was.

**Test.** `RivalsTest.aRivalWhoseEntryIsGoneHoldsUpNoOtherDictionary` expects the fault.
