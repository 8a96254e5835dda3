# One worker's missing mount failed every job

- **Found by:** An independent tester (a model).
- **Showed as:** "No such file", though the command and the other worker could read it.
- **Cause:** A file that a worker could not read counted as bad input.
- **Fix:** Such a batch goes to the other workers, and the job fails only once none is left, or five have failed.
- **Test:** `DispatchTest.aFileThatOneWorkerCannotReadIsLeftToTheOthers`.
- **Cost:** A file that nobody can read is tried up to five times.
