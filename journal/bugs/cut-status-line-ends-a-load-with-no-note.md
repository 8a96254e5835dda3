# An answer cut in its status line ended a load

- **Found by:** An independent tester (a model).
- **Showed as:** A Java trace before the first note, so readers did not miss the hour.
- **Cause:** For an answer with no status the SDK's HTTP client throws an `IllegalArgumentException`, which its retries never see.
- **Fix:** `Connections` makes that a broken connection, for every kind of request.
- **Test:** `S3TrapsTest.anyRequestOutlivesACutStatusLine`.
- **Cost:** None.
