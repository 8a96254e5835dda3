# A worker with a hung disk held a job's only batch for ever

- **Found by:** An independent tester (a model).
- **Showed as:** The load ran far past `--timeout`, beside an idle worker.
- **Cause:** Nothing was late until some batch had finished.
- **Fix:** Workers report a count of the job's calls to the cluster and of the megabytes that the process has moved. The kernel counts the
  latter, so no phase is left out. Another worker redoes a batch whose count stands still, and the job fails once all have stood for `--timeout`.
  With `--own-files` one such worker ends it. A reading part's heartbeats count only if they report more rows: a tester (a model) showed that a tightly packed file moves too few bytes.
- **Test:** `DispatchTest.soDoesOneThatHoldsTheOnlyBatch` and `aJobEndsIfNothingMovesOnAnyWorker`; `OwnFilesTest.aPartWhoseDiskHangsEndsTheLoad`.
  `ActivityTest` has the heartbeats, and `HungDiskTest` the probe.
- **Later:** Another job on that worker hid the stall while it ran, as the kernel counts for the whole process. So a worker now [probes its disks](../stalls.md#a-worker-whose-disk-hangs-leaves), and leaves while one hangs.
  Two other fixes were weighed, and neither was built. Counting each job's own bytes misses its spools,
  and a task's progress misses its writing, so either could fail a sound job that today only waits.
- **Later still:** A local root answers the probe while it hangs, so another job still hid that. A job's operations on mounted disks are now watched (`FileWaits`).
  While one is under way and none ends, the process's bytes don't count for that job. At all other times they do, so spools and object stores are judged as before, and a sound job is as safe as when it runs alone.
  `HungDiskTest.aJobThatWaitsForItsRootStandsStillThoughAnotherJobMovesBytes` hangs on a named pipe. No frozen file system was tried.
