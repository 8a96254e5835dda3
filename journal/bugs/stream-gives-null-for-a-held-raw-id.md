# A stream gave null for a raw id that had just been loaded

**Found by:** an independent tester (a model). It was never released.

**How it showed:** While other producers streamed, a call that takes invalid ids as nulls got null for an id that a load had confirmed. The id was 16 raw bytes that could be text, as one MD5 digest in 5,000 is.

**Cause:** Such a cell is valid only once the dictionary holds it. The joiner read it in its last load's version, and gave that answer the latest version's mark.

**Fix:** A call with an invalid cell is looked up again if strings have been added since.

**Test:** `JoinerTest.aRawIdThatHasJustBeenLoadedIsNoLongerInvalid`, which catches the old rule as a planted bug.

**Cost:** Such calls take a second lookup during a stream. That has not been timed.
