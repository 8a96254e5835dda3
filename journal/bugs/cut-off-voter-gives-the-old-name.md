# A voter that was cut off gave the former dictionary of a name

**Found by:** an independent tester (a model).

**How it showed:** After two renames, commands that asked that voter first decoded with the former dictionary, and their loads failed.

**Cause:** Any voter answered for a name from its own state.

**Fix:** Having an answer, the client asks for one of a later revision, until the leader says that there is none (`Names`). If nobody answers within 4 s, the
latest answer stands, since pinned reads need no leader. A flag in the request was not needed, so this works with older nodes. A voter that hears no leader also reads the witness
each second, and answers for no name that it shows to have passed on (`Tidings`).

**Test:** `SwappedNamesTest`: `aClientOfAVoterThatIsCutOffOpensTheNewDictionary` and `withNoLeaderTheVoterThatKnowsMostIsBelieved`. `CutOffNodeTest.theWitnessTellsIt`.

**Cost:** Opening a dictionary asks the leader once. With no leader it waits 4 s, and 1 s after that. Every node lists the witness each second while it hears no leader.
[One that hears neither](node-that-hears-nothing.md) can't know.
