# The command made a folder that its workers could not write to

- **Found by:** An independent tester (a model).
- **Showed as:** Every `--own-files` load failed with "permission denied" below a folder of the job's user and the worker's group.
- **Cause:** Owning the folder above was taken for keeping its writers, though the new folder had another group.
- **Fix:** The command makes a folder only if its owner, group and mode will let in all who may write to the one above.
  Making it anyway, and removing it before the workers start, would race with other runs.
- **Test:** `OwnFilesTest.theCommandMakesNoFolderThatWouldShutOutAWorker`, for the mode. Another group needs root, so only the tester's script shows that.
- **Cost:** Elsewhere, a new hour that reaches no worker has no note, as in 0.5.0.
