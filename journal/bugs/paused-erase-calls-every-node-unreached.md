# A paused `erase` called every node unreached

**Found by:** an independent tester (a model).

**How it showed:** `erase` stood still for 6 s while it waited for an older load. It then exited with 0, and named three running nodes, which all had the value, as unreached.

**Cause:** It took 5 s without an answer for silence, though it had asked nothing in that time.

**Fix:** A node is silent only once two questions in a row have got no answer as well.

**Test:** `ImportAndEraseTest.anErasureThatStandsStillTakesNoNodeForSilent`.
