# A later erasure hides another copy's

**Found by:** an independent tester (a model).

**How it shows:** A standby erases ann from its held restore. The original later erases bob, and is backed up. The standby drops its copy and restores that backup. Ann is back, and nothing asked for `--erase-again`.

**Cause:** `LostErasures` compares one time for each copy, that of its last erasure.

**Open:** No fix was tried. A drop, the witness and a backup would each have to list the erasures. Even their ids would refuse too much, since only the codes tell whether a later list covers an earlier one.

**Test:** `LostErasuresTest.norIsItHiddenByALaterOne` expects the fault.
