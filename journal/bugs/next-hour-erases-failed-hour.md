# A failed hour, or half of one, passes for whole

Cases: next-hour-erases-failed-hour, glob-skips-failed-hour, link-to-killed-partition-counts-as-empty, forgotten-claim-leaves-half-an-hour,
hidden-folder-of-outputs-is-counted, rerun-exits-0-with-a-file-missing, failed-spark-hour-counts-as-empty.

**Found by** an independent tester (a model), reading the code.

**Showed as** days that counted 2,000 of 3,000 users, or 6,000 for 1,000, with exit status 0.

**Cause.** Any job cleared any failed claim, and a failure beside other output left none. Readers looked only above the files that they found. `forget` left a claim's published files. A manifest excused its own hidden folder.
A run that lost its claim believed an earlier manifest. An empty folder was judged only as a PATH.

**Fix.** - A failed load with an id leaves word wherever it writes, unless the folder refused it or has its job already. One with no id does so if the cluster was down. Only that load, a restatement or `forget` clears it.
- `Globs` looks beside PATHs that lie in several folders. A glob that matches in one folder only has the same words as a choice of that hour, so it can't be refused.
- Readers look above each searched folder, ask about an output in a hidden folder, and refuse an empty folder among those that have `_SUCCESS`.
- `forget` refuses a claim whose files stand. A run that was taken over checks each file's checksum.

**Test.** `RestatingTest`, `BitmapFoldersTest`, `UnfinishedTest`, `OtherWritersTest`.

**Cost.** A mistyped load with an id blocks its folder's readers until it is run rightly or forgotten. A rerun after a kill reads its output once more.

**Still open.** A failed `encode`, or a load with no id that fails on its input, leaves word only in an empty folder. Such a job is known by its PATHs, so once a mistyped PATH was put right,
nothing would clear its claim. Two tests in `RestatingTest` show it, and are expected to fail.
