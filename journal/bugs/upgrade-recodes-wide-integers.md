# Integers of 128 bits got second codes after an upgrade

**Found by:** an independent tester (a model), reading the code.

**How it showed:** The same Parquet file, loaded by the second release and the third, counted 600 users for 300.

**Cause:** The column was read as 16 raw bytes and then as numbers, and those spellings were no rivals.

**Fix:** The first integer is refused in a dictionary with no kind that holds ids of 16 raw bytes, and no variety of names. That holds for every format, since
the numbers may come as text too.

**Test:** `RulingTest.integersAreSuspectWhereIdsAreHeldAsSixteenBytes`.

**Cost:** A column that mixes raw UUIDs and integers is asked about once. A dictionary made `--as bytes` is not guarded.
