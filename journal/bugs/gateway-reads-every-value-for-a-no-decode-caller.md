# A gateway read every value for a caller that may not decode

- **Found by:** an independent tester (a model)
- **How it showed:** An encode with its own kind made the gateway survey the whole dictionary for a `--no-decode` credential. The audit log said that `node` had decoded it. No value reached the caller.
- **Cause:** Loads and get-or-assign each checked the right before their survey, and encodes did not. None of the three named the caller in its reads.
- **Fix:** A snapshot carries its caller, and the survey itself checks the right, so both earlier checks are gone. Encodes and loads at gateways and workers read in the caller's name.
- **Test:** `CallersRightsTest.anEncodeSurveysOnlyWithItsCallersRightAndEverySurveyBearsItsName`, which failed without the fix.
- **Cost:** Such an encode is now refused at a gateway, as it is by the command.
