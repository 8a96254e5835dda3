# A survey of some strings passed for one of all

**Found by:** an independent tester (a model), reading the fix for `listed-respellings-pass`.

**How it showed:** After an upgrade, `user_00017` loaded beside `user_17`, if a pinned `encode` had come first, or a writer of the third release had
added `user_17` later.

**Cause:** The count of surveyed strings is shared by both releases' scans, and was taken for the new one's once any string had had that.

**Fix:** A spelling holds the count that the new scan has covered, and only the highest is kept. A survey raises it, and so does the leader, for a
commit of this release that follows on from it. Older nodes store it without reading it, so the format is the same.

**Test:** `WatchedClientTest.stringsThatAnEarlierReleaseSurveyedAreReadAgain` and `stringsThatThisReleaseLoadedAreNotReadAgain`.

**Cost:** One spelling in each commit of a dictionary with no kind. While a leader or a writer is of the third release, a load reads again what was
added since the last survey. Not covered: one load whose parts are of both releases counts as new, and a load is not checked by the new scan against
what an old writer commits while it is open.
