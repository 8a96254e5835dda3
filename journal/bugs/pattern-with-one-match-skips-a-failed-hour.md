# A pattern with matches in one folder passed over a failed hour

- **Found by:** An independent tester (a model).
- **Showed as:** A day was counted without a killed hour, or without a day that spelled the group `7.0`.
- **Cause:** `Globs` guessed the pattern from its matches, though in S3 the command had expanded it.
- **Fix:** `Glob` checks each folder that the pattern looked in. After a shell the guess remains: `coded/hour=7/a.csv` typed while hour 8 is
  being written, and `coded/*/*.csv` after hour 8 was killed, give the same arguments and files.
- **Test:** `OnePictureTest.aPatternKnowsTheFoldersInWhichItFoundNothing`.
- **Cost:** Such a pattern is refused while an hour that it covers is being written, as the folder is.
