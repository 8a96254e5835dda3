# Spark cast floats to codes

**Found by:** an independent tester (a model).

**How it showed:** 1,000 users whose codes had been through a FLOAT counted as 5.

**Cause:** Spark casts an aggregate's argument to its declared type.

**Fix:** `permacode_bitmap_agg` refuses any type but an integer or a decimal with no fraction, when the query is analysed. Trino never casts those by itself.

**Test:** `SqlChecks.onlyIntegersAreTakenForCodes`.

**Cost:** Codes that were read as text need a cast.
