# One small call let a flood in

**Found by:** an independent tester (a model).

**How it showed:** After one `get_or_assign` of a new id, 50,000 strings of the wrong column got codes.

**Cause:** Any load that was not mostly known set the count of mostly known loads back to 0.

**Fix:** Only a flood that was let in does so. Sparing just small loads would have let one busy hour end the guard.

**Test:** `CommitTermsTest.onlyAFloodThatIsLetInEndsTheGuard`.

**Cost:** More first backfills need `--max-new`.
