# A pattern with matches in one folder passed over a failed hour

- **Found by:** An independent tester (a model).
- **Showed as:** A day was counted without a killed hour, or without a day that spelled the group `7.0`.
- **Cause:** `Globs` guessed the pattern from its matches, though in S3 the command had expanded it.
- **Fix:** `Glob` checks each folder that the pattern looked in. After a shell, files in one folder are refused while a folder beside it has never been finished,
  and none has a match. Folders count as alike by their names. Taking any outputs side by side for alike was undone: a tester (a model) showed one table's failure stopping another's readers. [A shell's glob](shells-glob-cannot-be-known.md) has what is left.
- **Test:** `OnePictureTest.aPatternKnowsTheFoldersInWhichItFoundNothing`; `BitmapFoldersTest.aGlobThatMatchesInOneFolderDoesNotPassOverAFailedHour` and `norOverOneThatHasNeverBeenFinished`.
- **Cost:** Such a pattern is refused while an hour that it covers is being written, as the folder is. So is a file of a day's first hour that is typed while the second is being written.
