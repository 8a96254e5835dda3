# An hour that leaves no trace is not missed

**Found by** independent testers (models).

**How it shows.** A day is counted without one of its hours. Or a retry brings a deleted hour back. In the last row, a whole hour is refused instead.

**No fix.** A reader has only the files, and each pair leaves the same ones.

| The fault | The good use |
|---|---|
| An hour's command never starts | That hour has no job, or is yet to come |
| An hour that was its own `--out` is deleted, or left out of a copy | The same. A run writes nothing outside its `--out`, where it may have no rights. |
| A day of such hours is deleted, and a late hour lands before its `forget`, which then records nothing, and so fails | The day never had other hours |
| `--own-files` reaches no worker, and `--out` is on the workers' disks, or [one that only they may make](own-files-load-fails-with-no-note.md) | The same |
| A replay is killed before it has listed its inputs | A run with a late file is killed there, and must be missed |

Refusing gaps in a day's numbers would refuse every table with a quiet hour, and still miss the last one.

**Test.** `TracelessHoursTest`, and `OwnFilesTest.anHourWhoseFolderOnlyWorkersMayMakeIsMissedThoughNoneIsUp`, which are expected to fail.
