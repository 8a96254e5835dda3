# `--made-from` missed the removal of an equal folder

- **Found by:** An independent tester (a model).
- **Showed as:** Two folders had equal files, and each had a table. After one folder was removed, its table still passed as fresh, and was counted.
- **Cause:** Outputs may move, so they are matched by their digests. Each folder needed a listing of its own, but many listings could share one folder. And only the `key=value` folders at the end of a path told equal outputs apart, so `dt=2/x` could stand in for `dt=1/x`.
- **Fix:** The match is one to one in both directions, and every `key=value` folder in the path is part of an output's name, as each is a column of its rows.
- **Test:** `BitmapTablesTest.anEqualFolderDoesNotStandInForOneThatHasGone`.
- **Cost:** Two tables of one output, made through two different mounts, are refused when they are counted together with `--made-from`.
