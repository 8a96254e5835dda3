# Respellings that may as well be two ids: no fix

**Found by:** an independent tester (a model), reading the journal.

**How it showed:** `a%20b` beside `a b`, `Ann` beside `ann`, short hex or `U17` in two cases, two mixed cases of an address, and a GUID in Microsoft's byte
order each get a second code. So does `USER_17` among over 16 prefixes. `--exact` lets new spellings in when it was given to settle a file's framing.

**Cause:** Each pair has the very bytes of two different ids in an ordinary column: URLs, words, base 62, or any two UUIDs. Sampled lookups, [tried
before](../values.md), refused 411 of 1,000 files of words. What `--exact` does is promised, so scripts rely on it.

**Fix:** None.

**Test:** `RulingTest.whatMayWellBeTwoIdsIsTakenForTwo` holds the pairs.

**Cost:** Such ids must be made uniform before they are loaded.
