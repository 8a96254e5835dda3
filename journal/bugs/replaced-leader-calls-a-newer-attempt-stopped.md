# A replaced leader called a newer attempt stopped

**Found by:** the simulator, in seed 320 at 8932acc0.

**How it showed:** A leader that had been cut off told a writer that its attempt would not commit. The next leader had begun that attempt, and had committed it. No wrong code was seen.

**Cause:** The old leader knew nothing of the attempt, and answered from its own catalog without checking that it still led.

**Fix:** A leader checks that first, if the attempt is newer than any that it knows.

**Test:** Only the storms, through `ActsOnlyOnceWitnessed`. That seed failed before the fix, and passed with it.
