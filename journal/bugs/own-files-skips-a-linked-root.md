# `--own-files` left out a disk that was a link on one machine

- **Found by:** An independent tester (a model).
- **Showed as:** Three users of four were counted, with exit status 0.
- **Cause:** The command chose each worker's PATHs, by the links of its own machine.
- **Fix:** Every worker gets every PATH, and says which it takes before any reads. One that passes through a root, or lies above one, is read or
  refused, and never left out. The folders on the way to such a link may be listed, as those above a root may.
- **Test:** `OwnFilesTest.eachWorkerFollowsItsOwnLinks`.
- **Cost:** One more call to each worker.
