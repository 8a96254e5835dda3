# An id that 0.5.0 erased and then surveyed can get a second code

**Found by:** the developer (a model) who fixed [its relative](erased-id-gets-a-second-code-after-alter.md).

**How it shows:** 0.5.0 erases `00042` from a dictionary of `bytes`, and later surveys it for a run's own `--as`. A load of `00042` with `--as integer` then gives it a new code.

**Cause:** That survey counted the erased string as covered, though it couldn't read it. So nothing records that an id had leading zeros.

**Fix:** 0.5.0's survey left the same records as a sound one before the erasure, so no survey is trusted about erased values. After any erasure, a run's own `--as` needs `--exact` (`RuleState.spellingsToJudge`).

**Test:** `ErasedIdsTest.aRunsOwnKindIsRefusedIfAnOldSurveyPassedOverAnErasedId`. It sends the erasure and the survey as 0.5.0 would.
