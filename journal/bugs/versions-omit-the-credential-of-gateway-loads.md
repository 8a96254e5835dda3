# `versions` omitted the credential of a gateway's loads

**Found by:** an independent tester (a model).

**How it showed:** Loads through the gateway, or with `--own-files`, had `-` as their credential.

**Cause:** The catalog names only callers that are not nodes, and these did not pass their caller's name on.

**Fix:** `Dictionary.onBehalfOf` puts it in the request that begins the load.

**Test:** `CallersRightsTest.aLoadBearsItsCallersNameAndSurveysOnlyWithItsRight`.

**Cost:** None.
