# A short limit on threads ended every merging node

- **Found by:** An independent tester (a model), reading the code.
- **Showed as:** Exit status 1, "No more threads can be started".
- **Cause:** Bulk files started their threads themselves, and not through the scheduler, which waits such a limit out.
- **Fix:** They use a scheduler.
- **Test:** `BusyFilesTest.aBulkFileTakesItsThreadsFromTheScheduler`.
- **Cost:** None.
