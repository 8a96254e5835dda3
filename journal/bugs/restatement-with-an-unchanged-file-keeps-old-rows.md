# A load with no id is taken for another one

Cases: restatement-with-an-unchanged-file-keeps-old-rows, outage-and-restatement-shut-out-the-hourly-job (both came with the order of jobs in a folder),
empty-file-lets-late-rerun-in, rerun-of-shorter-glob-deletes-late-file.

**Found by** an independent tester (a model), reading the code.

**Showed as** a restatement that left a late file's rows, an hourly job that was refused for good after an outage and a restatement, and late reruns that deleted later rows.

**Cause.** Any run that made another's files again ranked where that one stood. A run that had read nothing was known by its command alone. A tombstone left out files with no rows, which
then passed for new ones. A load whose files were made again among more left no trace.

**Fix.** - With `--replace-partitions`, a run is a replay only if it adds no file, and the earlier one restated too.
- A load's first claim gets the digests of its inputs' paths once they are listed. Its tombstone refuses the command only for those files, and the refusal names the tombstone.
  A load that ended before it had listed any is still known by its command alone.
- A tombstone keeps the inputs with no rows, apart from the others.
- A load's standing has a digest of the names of each shorter load that it took over, and refuses those.

**Test.** `RestatingTest`, and the model in `SequencesTest`.

**Cost.** One more small flushed write for each load with an `--out`, and optional fields in manifests. A restatement back to exactly an earlier set of files needs an `--id`.
