# Two days that were copied into one folder counted as the last

- **Found by:** An independent tester (a model).
- **Showed as:** `count` printed 30,000 of 45,000. 0.4.0 had refused that folder.
- **Cause:** With no id, every folder's manifests and entries have the same names, so the copy replaced all evidence.
- **Fix:** Such a run also leaves an empty file beside its entry, with its own name in that file's. Readers refuse a last entry that another
  run has signed. A run's name in the manifest's would have made 0.5.0 call it damaged.
- **Test:** `WholeOutputsTest.twoDaysThatAreCopiedIntoOneFolderAreRefused`.
- **Cost:** One more write for each such entry, and one more listing for its readers. Folders that 0.5.0 wrote have no signatures.
