# Loads of own files deadlocked

- **Found by:** An independent tester (a model).
- **Showed as:** Eight loads on four idle workers waited until their `--timeout`, and failed.
- **Cause:** Each needs a place on every worker, and kept those that it got.
- **Fix:** While a load waits for one worker, it gives back its places on all that come later by id. It still asks them all at once, so an
  idle cluster costs one round trip. Waiting for a place has no limit, as with other jobs.
- **Test:** `DispatchTest.twoJobsThatNeedEveryWorkerTakeTurns`.
- **Cost:** None.
