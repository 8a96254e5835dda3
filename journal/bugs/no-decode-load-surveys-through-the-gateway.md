# A `--no-decode` load surveyed through the gateway

**Found by:** an independent tester (a model).

**How it showed:** A load with `--as integer` was refused by the command, and committed through the gateway or `--own-files`.

**Cause:** Those ask the cluster as nodes, and checked the right only for a decode.

**Fix:** They load through `Dictionary.onBehalfOf`, which checks the caller's right before a survey.

**Test:** `CallersRightsTest.aLoadBearsItsCallersNameAndSurveysOnlyWithItsRight`.

**Cost:** None.
