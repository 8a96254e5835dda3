# Spark checked a frame's marks only once

- **Found by:** an independent tester (a model)
- **How it showed:** An hour was coded anew with another dictionary. A second `collect()` read the new files, and decoded them to other people.
- **Cause:** Marks were inspected when the lookup's RDD was made. Spark 4 keeps that RDD, as `frame.rdd` does in any Spark, and reads files by name.
- **Fix:** The inspection keeps each file's time (`InspectedFiles`). In every job of a `decode` or `vouch`, a task checks each file that its rows come from, once that is open. Rows out of a
  shuffle, sort or cache don't tell their file, so the tasks also share out all the folders. A file that has changed between Spark's listing and the inspection verifies nothing.
- **Weighed:** Spark has no hook on the driver for each job, but on its scheduler's one thread. A file format of our own would miss caches and the second kind of source.
- **Test:** `VerifiedChecks.eachJobRefusesAFileThatHasReplacedAnInspectedOne`.
- **Cost:** For each job, a listing of each folder and a look at each file. Each task carries 16 bytes a file. A frame must be read again after its files are replaced, even by sound ones.
- **What stays:** A replacement with the very same time passes. So can one of a file whose rows don't tell it, if the job runs only some partitions, or the task has begun already.
