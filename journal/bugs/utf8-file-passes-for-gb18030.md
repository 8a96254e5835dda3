# A file in UTF-8 passed for GB 18030

**Found by:** an independent tester (a model).

**How it showed:** One hour came in UTF-8 to a job with `--encoding gb18030`, and all of its 200 ids got second codes.

**Cause:** The check judged each value alone. Characters of several bytes are often UTF-8 by chance, so it was off for those encodings. JSON Lines had no such check at all.

**Fix:** `AlreadyUtf8` judges the whole file, for tables and JSON alike. A value that is UTF-8 as stored refuses it, unless another has characters of several bytes and is not.

**Test:** `MisreadingTest.aFileInUtf8DoesNotPassForAnEncodingOfSeveralBytes`.

**Cost:** A sound file whose few values beyond ASCII are all UTF-8 by chance needs `--as-is`.
