# A deleted hour stopped globs in a versioned bucket

- **Found by:** An independent tester (a model).
- **Showed as:** `coded/hour=*` was refused for an hour with no key left, and `forget` didn't help.
- **Cause:** MinIO goes on listing a prefix that has only delete markers.
- **Fix:** A prefix that is listed, with no key below it before or after, is no folder. One that has just gone is still an error.
- **Test:** `OnePictureTest.aPrefixWithOnlyDeletedVersionsIsNoFolder`.
- **Cost:** A few requests for each folder with no files.
