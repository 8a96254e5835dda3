# Files that were not the job's are replaced

Cases: replace-partitions-deletes-strangers, codes-only-replaces-a-whole-table, backfill-rerun-replaces-inner-jobs-file, claim-deletes-outside-out.

**Found by** an independent tester (a model), reading the code.

**Showed as** a deleted `notes.txt`, a table replaced by its column of codes, a corrected day replaced by a backfill's rerun, and files deleted outside `--out`.

**Cause.** `--replace-partitions` took files of no job. A replay was judged by its input alone. Ledgers above and below were read only for unlisted files that existed. A claim's `run`, and links, were trusted.

**Fix.** Files of no job need `--overwrite`. A load with no id doesn't repeat a table that has more columns. Every run holds its folders against the other ledgers (`OtherLedgers`).
A claim's `run` must match its file's name, and a file behind a link that leaves `--out` is removed only from a folder that the run writes to, and only if it has its manifest's checksum.

**Test.** `RestatingTest`, `BitmapFoldersTest`.

**Cost.** Each run lists the folders above its `--out`, and those that it writes to.
