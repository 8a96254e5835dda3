# A failed replay stopped a finished hour

**Found by** an independent tester (a model).

**How it showed.** Readers refused the day while the cluster was down.

**Cause.** Every failed run kept its note.

**Fix.** A run whose inputs all have finished files says so in a note as soon as it has listed them, and readers then don't wait for it, whether it fails or is killed.
With `--own-files` the workers say so before the dictionary is looked up.

One that ends before it has listed its inputs still stops readers: see [what leaves no trace](hour-leaves-no-trace.md).

**Test.** `NotesTest.aFailedReplayStopsReadersOnlyIfItHadALateFile` and `aKilledReplayStopsReadersOnlyIfItHadALateFile`; `OwnFilesTest.aReplayIntoAMisspeltDictionaryStopsReadersOnlyIfItHadALateFile`.

**Cost.** Each run lists DIR's manifests once more, and a rerun reads its own once more.
