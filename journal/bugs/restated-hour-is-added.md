# Old rows stay beside their restatement

Cases: restated-hour-is-added, recompressed-input-is-doubled, restatement-leaves-a-partition.

**Found by** an independent tester (a model), reading the code.

**Showed as** 1,600 rows for 600 after an hour was exported again under new names, and 2,000 for 1,000 after `gzip`.

**Cause.** A job stayed if no name clashed, though its manifest showed that its input had gone from this run's PATH.

**Fix.** A load that writes beside such a job, and would leave those files, is refused until `--replace-partitions` or `--append` (`Ancestry.orphansOf`). So is one whose input has the stem of a gone one.
It is asked only before the commit, and nothing is deleted on that evidence, as an emptied landing folder looks the same. A restatement from another PATH, a glob's included, can't be told from a late file.
The first and third scripts end at the refusal.

**Test.** `RestatingTest`.

**Cost.** Loads from an emptied landing folder into a shared folder need `--append`. Without it, a load reads in full the manifests of the jobs that share its folders.
