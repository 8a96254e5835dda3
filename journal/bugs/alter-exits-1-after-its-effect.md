# An alter that had taken effect exited with 1

**Found by:** an independent tester (a model), with several `alter` commands at once.

**How it showed:** `alter --null X` said that someone else had altered the dictionary, and exited with 1, though X was a null from then on.

**Cause:** The answer has only the newest revision, which a rival may have built on this one.

**Fix:** That is `OUTCOME_UNKNOWN`, and exit status 3, unless the rule is still this alter's own.

**Test:** `WatchedClientTest.anAlterThatARivalHasBuiltOnIsNotSaidToHaveFailed`.

**Cost:** An alter that simply lost the race exits with 3 too.
