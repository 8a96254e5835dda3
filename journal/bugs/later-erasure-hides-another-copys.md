# A later erasure hides another copy's

**Found by:** an independent tester (a model).

**How it shows:** A standby erases ann from its held restore. The original later erases bob, and is backed up. The standby drops its copy and restores that backup. Ann is back, and nothing asked for `--erase-again`.

**Cause:** `LostErasures` compares one time for each copy, that of its last erasure.

**Fix.** [An erasure is now a list in the witness](../erasure-lists.md), which every copy hides and `resume` commits. The standby's `erase` is refused until it is resumed.

**Test.** `LostErasuresTest.noCopysErasureIsHiddenByALaterOneOfAnother` and `aRestoreThatIsNotResumedTakesNoErasure`.
