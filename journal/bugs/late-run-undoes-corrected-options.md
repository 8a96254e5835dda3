# A late run undoes a correction of its options

**Found by** those who wrote the rules for output folders, and an independent tester (all models), reading the code.

**Showed as** a null marker that was a user again, after `load`, `load --null guest` and a late `load`. A late `--codes-only --replace-partitions` replaced the whole table in the same way. Each exited with 0.

**Cause.** A rerun is known by its inputs' bytes, and those were the same. Each of the two runs passed for a replay of the other.

**Fix.** A load's standing has its `Manner`: a digest of the options that can change a file, and those of the runs whose place it took. A run whose options are among those is refused, unless it has `--overwrite` or a new id. At first one with no id and new files was let in, which [undid corrections](new-file-undoes-corrected-options.md).

The options could have gone into the inputs' fingerprints, which takes no new field. But then the correction itself would be refused, and so would a rerun of an earlier release's load, and a renamed input with one more option would be doubled.

**Test.** `RestatingTest`: `aLateRunDoesNotUndoACorrectionOfItsOptions` and the five after it.

**Cost.** Going back to earlier options takes `--overwrite` once. Earlier releases kept no options, so the first correction of one of their loads can still be undone.
