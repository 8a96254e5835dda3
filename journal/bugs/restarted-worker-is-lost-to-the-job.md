# A worker that came back on another port was lost to the job

- **Found by:** An independent tester (a model).
- **Showed as:** The job called the old port until its `--timeout`.
- **Cause:** The list of workers was read once.
- **Fix:** It is read every 2 s while a member is silent, and newcomers join.
- **Test:** `DispatchTest.aWorkerThatComesBackAtAnotherAddressIsFound`.
- **Cost:** Those requests.
