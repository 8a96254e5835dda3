# `/restartable` said 200 with a voter missing

**Found by:** an independent tester (a model), reading the code.

**How it showed:** A rolling restart from IP addresses to host names left a seat that no member filled. The next restart stopped all loads.

**Cause:** The check went through members, and not through seats.

**Fix:** The status lists `absent_voters`. `/restartable` and `permacode_cluster_voters_down` read it.

**Test:** `RestartableTest.aSeatThatNoNodeFillsIsInTheWay`.

**Cost:** A field that older peers skip. Under a leader of the earlier release the list is empty.
