# Spark loaded codes as text

**Found by:** an independent tester (a model).

**How it showed:** `coalesce(cast(user_code AS string), 'unknown')` was loaded, and the codes' digits got codes for good.

**Cause:** The search for marked codes followed arguments only between integers.

**Fix:** It follows text too, except into a decode.

**Test:** `VouchChecks.codesAreNotLoadedAsValues`.

**Cost:** Text that is rightly made from codes, such as a key of two of them, needs `exact`.
