# `erase` starves beside a stream if the witness is far

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** With 0.4 s for each request to the witness, and a stream into another dictionary, `erase` often runs for its whole timeout, and says that the witness doesn't answer.
- **Cause:** `WitnessKeeper.check` waits 1.5 s for a whole fresh reading. Only a slow last round may stand in for that, and the stream's next quick write clears it.
- **Test:** `WitnessStallsTest.alsoBesideAStream` is expected to fail.
