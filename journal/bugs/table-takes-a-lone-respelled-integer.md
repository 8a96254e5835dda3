# A table took a lone integer in another spelling

**Found by:** an independent tester (a model).

**How it showed:** pandas wrote campaign 7 as `7.0` on a day with a null. `bitmap --table` took it, and SQL then split the campaign's three users into 1 and 2.

**Cause:** The check was part of naming bitmap files, which tables don't do.

**Fix:** `BitmapTask` checks every `--by` column before it writes anything.

**Test:** `BitmapTablesTest.aLoneIntegerInAnotherSpellingIsRefusedInEveryColumn`.

**Cost:** Such a table needs `--as`, as bitmap files do.
