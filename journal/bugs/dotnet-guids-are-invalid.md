# Raw GUIDs in Microsoft's byte order were invalid

**Found by:** an independent tester (a model), reading the fix for `neighbours-decide-a-raw-uuid`. It was never released.

**How it showed:** Under `--as uuid`, 19 of 500,000 raw GUIDs were "not a UUID". So were some digests that were the fewer beside UUIDs.

**Cause:** Half of such GUIDs seem to have a version, by chance, so whether a batch counted as digests was a coin's toss.

**Fix:** `RawCells` knows a version in either place. Three raw ids with none show digests, whatever is beside them.

**Test:** `CanonizerTest`: `rawGuidsInMicrosoftsByteOrderAreIdsInAnyCompany`. The batch [no longer decides](one-row-call-takes-a-digest-for-text.md).

**Cost:** A digest that is loaded alone, and could be Latin-1, is still invalid until it has been loaded as text.
