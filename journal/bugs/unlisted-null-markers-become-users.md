# `nil`, `none`, `NaT` and `Null` became users

**Found by:** an independent tester (a model), reading the code.

**How it showed:** Each got a code among 1,000 UUIDs, integers or numbered ids.

**Cause:** The list of markers was short, and matched in exact case.

**Fix:** Markers match in any case. Those that could be names pass if the dictionary has only words, or a variety of them.

**Test:** `RulingTest.aNullMarkerIsRefusedUnlessItIsHeld`.

**Cost:** Among names they stay users: nothing tells them apart.
