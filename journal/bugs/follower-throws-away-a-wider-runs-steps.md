# A follower threw away a wider run's steps

- **Found by:** An independent tester (a model).
- **Showed as:** `bitmap --since all` of several steps never ended beside `--since 20d --follow`, which committed no change in each round.
- **Cause:** Staged steps removed files, so a narrower run could not take them on, and gave the branch up.
- **Fix:** Steps only add files, so any run can use them. A run with nothing to do commits nothing. One whose steps a rival has published over keeps its later files in memory until its last commit.
- **Test:** `MirrorTest.aRunWithNothingToDoLeavesAWiderRunsStepsAlone` and `MirrorTest.aWiderRunEndsBesideABusyFollowerAndMakesFewFilesTwice`, and the model.
- **Cost:** A kill of such a run wastes all of its steps. A branch that 0.7.0 left is not resumed.
