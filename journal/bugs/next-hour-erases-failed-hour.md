# A failed hour, or half of one, passes for whole

Cases: next-hour-erases-failed-hour, glob-skips-failed-hour, link-to-killed-partition-counts-as-empty, forgotten-claim-leaves-half-an-hour,
hidden-folder-of-outputs-is-counted, rerun-exits-0-with-a-file-missing, failed-spark-hour-counts-as-empty, halted-hour-counts-as-empty, landing-hour-clears-outage.

**Found by** an independent tester (a model), reading the code.

**Showed as** days that counted 2,000 of 3,000 users, or 6,000 for 1,000, with exit status 0.

**Cause.** Any job cleared any failed claim, and a failure beside other output left none. Readers looked only above the files that they found. `forget` left a claim's published files. A manifest excused its own hidden folder.
A run that lost its claim believed an earlier manifest. An empty folder was judged only as a PATH.

**Fix.** - A failed load with an id leaves word wherever it writes, unless the folder refused it or has its job already. Only that load, a restatement or `forget` clears it.
- So does a load with no id, an `encode` and a `mark`, after any failure or signal (`Errand`). The word has digests of the PATHs and of the files that were listed. A run clears it if it reads those files,
  whatever its dictionary and column; files that have since been deleted from beside its own don't count. The same command for other files doesn't clear it.
- A PATH that held nothing is a late hour or a typing mistake, and the two leave the same bytes. So the next job marks such a word as passed over, and readers then miss it only once the PATH holds something (`Arrivals`).
- `Globs` looks beside PATHs that lie in several folders. Beside one folder that is a partition, a number or a date, it looks for failed jobs, if no other folder has such a file.
- Readers look above each searched folder, ask about an output in a hidden folder, and refuse an empty folder among those that have `_SUCCESS`.
- `forget` refuses a claim whose files stand. A run that was taken over checks each file's checksum.

**Test.** `FailedHoursTest`, `LoadsWithNoIdTest`, `RestatingTest`, `BitmapFoldersTest`, `UnfinishedTest`, `OtherWritersTest`.

**Cost.** A mistyped load with an id blocks its folder's readers until it is run rightly or forgotten. A rerun after a kill reads its output once more. A failed input that is given up for one of another name needs `forget`.
A mistyped PATH leaves a small hidden file, with that path in the clear. A failure with no id reads the folder's manifests once.

**No fix**, since a good use has the same bytes:

| Missed | The good use | Test |
|---|---|---|
| An hour whose input never arrives, or not where the reader runs, once the next has been loaded | A mistyped PATH, put right | `FailedHoursTest.anHourThatIsLateIsMissedAgainOnceItArrives` |
| A killed hour, by a glob that matches in one folder only | Reading one hour's file while the next hour is being written. The shell passes the same words, and a claim doesn't say whether its run lives. | `BitmapFoldersTest.aGlobThatMatchesInOneFolderDoesNotPassOverAFailedHour` |
