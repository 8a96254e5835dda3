# erase-passes-over-a-null-marker

Found by an independent tester (a model), before any release.

**How it showed.** After `alter --null ID`, `erase` of that id exited with 0 and left it. A held value that a later kind made invalid was called not found.

**Cause.** The input was read under today's rule, but the dictionary holds what earlier rules let in.

**Fix.** `EraseTask` leaves the rule's nulls out, and also looks for each cell as it is written.

**Test.** `EraseTest.valuesThatTheRuleHasSinceMadeNullOrInvalidAreErased`.

**Cost.** Three lookups for each row of an erasure, where there was one.
