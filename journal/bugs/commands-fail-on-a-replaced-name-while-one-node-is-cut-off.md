# Commands failed on a replaced name while one node was cut off

**Found by:** an independent tester (a model).

**How it showed:** Every `load`, `encode` and `erase` failed with "is now named" or "It was dropped".

**Cause:** The voter that was cut off gave the former dictionary, which the leader then refused.

**Fix:** See [cut-off-voter-gives-the-old-name](cut-off-voter-gives-the-old-name.md).

**Test:** `SwappedNamesTest.aClientOfAVoterThatIsCutOffOpensTheNewDictionary`.

**Cost:** As there.
