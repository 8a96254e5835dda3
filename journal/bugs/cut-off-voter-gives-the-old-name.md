# A voter that was cut off gave the former dictionary of a name

**Found by:** an independent tester (a model).

**How it showed:** After two renames, commands that asked that voter first decoded with the former dictionary, and their loads failed.

**Cause:** Any voter answered for a name from its own state.

**Fix:** Having an answer, the client asks for one of a later revision, until the leader says that there is none (`Names`). If nobody answers within 4 s, the
latest answer stands, since pinned reads need no leader. A flag in the request was not needed, so this works with older nodes. The voter can't judge it: one
that is cut off sees no leader either.

**Test:** `SwappedNamesTest`: `aClientOfAVoterThatIsCutOffOpensTheNewDictionary` and `withNoLeaderTheVoterThatKnowsMostIsBelieved`.

**Cost:** Opening a dictionary asks the leader once. With no leader it waits 4 s, and 1 s after that. A client that can reach only voters that missed the rename
still reads the former dictionary at a pinned version.
