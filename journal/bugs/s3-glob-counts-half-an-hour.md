# A pattern in S3 counted half an hour

- **Found by:** An independent tester (a model).
- **Showed as:** `bitmap` and a load both exited with 0, and the bitmap had a third of that hour.
- **Cause:** The pattern was expanded once, before any log was read.
- **Fix:** `Selection` keeps the pattern, and a look counts only if it then matches the same objects.
- **Test:** `OnePictureTest.aPatternIsExpandedAgainIfAWriterFinishesMeanwhile`.
- **Cost:** A pattern over outputs is expanded twice, and its folders are listed once more.
