# A pinned read answered from a replaced dictionary

**Found by:** an independent tester (a model).

**How it showed:** With one voter cut off, `decode --version 1` gave the former dictionary's string.

**Cause:** See [cut-off-voter-gives-the-old-name](cut-off-voter-gives-the-old-name.md). The gateway's pinned calls also took any voter's word that the
dictionary in hand still had its name.

**Fix:** Names are confirmed with the leader, and the gateway looks the name up for each pinned call.

**Test:** `SwappedNamesTest`: `aClientOfAVoterThatIsCutOffOpensTheNewDictionary` and `aKeptDictionaryFindsWhoHasItsName`.

**Cost:** A pinned call at the gateway asks the leader, and takes a second longer while there is none.
