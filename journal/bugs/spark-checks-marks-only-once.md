# Spark checked a frame's marks only once

- **Found by:** an independent tester (a model)
- **How it showed:** An hour was coded anew with another dictionary. A second `collect()` read the new files, and decoded them to other people.
- **Cause:** Marks were inspected when the lookup's RDD was made. Spark 4 keeps that RDD, as `frame.rdd` does in any Spark, and reads files by name.
- **Fix:** The inspection keeps a hash of each file's time, length and footer (`InspectedFiles`). `FilesRead` finds in the RDD's lineage which files each task reads itself, and which lie behind a shuffle.
  A task checks its own after its first rows and at its end (`Watched`). Each executor checks the others' footers once for each attempt at a stage. Broadcasts are read before the inspection.
  A file that has changed between Spark's listing and the inspection verifies nothing.
- **Tried first:** Tasks checked the file that their rows told of, and shared all the folders out at their start. That missed rows out of a sort or a shuffle if the job ran only some partitions,
  a file that was replaced while the task ran, and a replacement with the same time. Listings behind a shuffle still missed the last.
- **Weighed:** Spark has no hook on the driver for each job, but on its scheduler's one thread. A file format of our own would miss caches and the second kind of source.
- **Test:** `VerifiedChecks`: `eachJobRefusesAFileThatHasReplacedAnInspectedOne`, `aJobOfOnePartitionRefusesAReplacedFileWhoseRowsDoNotTellIt`, `aFileThatIsReplacedWhileItsTaskRunsIsRefused`,
  `aReplacementWithTheSameTimeIsRefused` and `aReplacementWithTheSameTimeIsRefusedBehindAShuffle`.
- **Cost:** A task reads each of its footers up to three more times. Behind a shuffle, every executor opens every file. Each task carries 24 bytes a file. A frame must be read again after its files
  are replaced or deleted, even by sound ones.
- **What stays:** A replacement with the same time and length, for rows that a cache, a broadcast or a shuffle holds at the inspection. Name, time and length are all that Spark keeps of a file that it has read, so a cache of
  the old file and one of the new are alike. `aReplacementWithTheSameTimeVouchesForNoCachedRows` is expected to fail. Rows that have their values beside their codes are refused.
  And a `foreach` may act on later rows of a task before the check at its end fails it.
