# One junk id ended a guard on spellings for good

**Found by:** an independent tester (a model), reading the code.

**How it showed:** After one id such as `1x2y`, `NULL` and `0042` got codes among integers. After one with a control byte, e-mail addresses got second codes in
capitals.

**Cause:** A single value was taken to show that the ids are in base 62, or raw bytes.

**Fix:** `Variety` gives such values a level by their hash, and the excuse needs every level at one length. That is about 25 distinct codes or 6 binary values,
and never fewer than 3. Levels add up as sets, so the verdict still doesn't depend on how rows are split. A share of the dictionary would need every row hashed.

**Test:** `RulingTest.oneOddIdEndsNoGuard`.

**Cost:** A hash for each such row until its levels are seen. A very small first load of digests may be asked about once. That many distinct junk ids of one
length still end the guard.
