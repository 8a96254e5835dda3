# The new spellings and the last release misread each other

`new-spellings-end-old-hex-guard`, `new-nodes-refuse-old-writers`

**Found by:** an independent tester (a model), reading the fix for `one-odd-row-ends-a-guard`. Neither was released.

**How it showed:** After one load of hex ids, the third release missed or loaded the same ids in capitals. And new nodes refused its hourly loads of
base-62 or raw ids.

**Cause:** The levels of hex were stored in the style `CODE`, which that release takes for base 62 in any family. The leader wanted every level of a
`Variety` before it took a spelling for chance, and that release's writers tell none.

**Fix:** Hex's levels have the style `MANY`, which it ignores. A load whose tally lacks `SCAN_EDITION` is judged as its own release would: one value
shows a variety. An `encode` reads the strings that are not yet scanned before it refuses, since they may show the same.

**Test:** `RulingTest.hexIsNotStoredAsTheLastReleaseStoresBase62`, `aWriterOfTheLastReleaseIsJudgedAsItsOwnNodesWould`, and
`WatchedClientTest.anEncodeIsNotRefusedForWantOfASurvey`.

**Cost:** For a writer of the third release, one odd id still ends a guard.
