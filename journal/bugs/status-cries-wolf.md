# `status` said that running loads had no writer

**Found by:** an independent tester (a model), reading the code.

**How it showed:** 49 of 264 answers said "No writer" while every load committed.

**Cause:** A writer first reports a second after it begins.

**Fix:** `status` names no absent part in the first 3 s for which a leader knows a load. The other half of the lead, a passing "lacks a majority",
never showed.

**Test:** `SignalsTest.aLoadThatHasJustBegunIsNotSaidToLackAWriter`.

**Cost:** An absent part is named 3 s later.
