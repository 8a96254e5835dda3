# A rival that can't be read holds up every dictionary

**Found by** an independent tester (a model).

**How it shows.** Another cluster has flagged one dictionary, and its entry is gone, damaged, unreadable, or replaced too fast. All loads wait, and the message names the way on.

**Cause.** A round of the witness succeeds or fails as a whole.

**Fix.** A takeover now writes [an eviction](../fence.md#owner-files) into the other cluster's own record, so no commit reads a rival's.

**Test.** `RivalsTest.aRivalWhoseRecordIsGoneStopsOnlyThatDictionary`.
