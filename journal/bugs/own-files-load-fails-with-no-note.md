# A failed `--own-files` load could leave no note

- **Found by:** An independent tester (a model).
- **Showed as:** With the cluster or the workers down, the day was counted without that hour.
- **Cause:** Only workers left notes, and only once they had been listed and given PATHs.
- **Fix:** The command leaves one first, and withdraws it when the workers have theirs. On a disk it makes the folder only where that takes no
  right from the workers' user. Workers also leave theirs after every refusal of the PATHs, and need no place for it.
- **Test:** `OwnFilesTest.aLoadThatReachesNoWorkerIsMissedAndPartitionsCanBeRestated`.
- **Cost:** A command's machine that has the folder above `--out`, and no worker, gets an empty folder there. With `--out` on each machine's own
  disk and no worker in reach, no note can be left.
