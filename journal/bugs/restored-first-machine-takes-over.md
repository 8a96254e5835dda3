# A former only voter unseated a running majority

**Found by** an independent tester (a model), reading the code. Cases: `restored-first-machine-takes-over`.

**How it showed.** One machine was restored from before the cluster grew. It led at once, and gave a confirmed code again.

**Cause.** A roster of one needed no answer from anybody.

**Fix.** An only voter listens for 1.2 s after its start, and asks whoever has called. Should nobody reach it, it still stops loads if its log is a copy.

**Test.** `StrangersTest.aFormerOnlyVoterFollowsTheLeaderThatCallsIt`.

**Cost.** An only voter restarts up to 1.2 s later, except under `cluster start`.

**Still open.** A second tester (a model) kept the later voters out of its reach for its first seconds. Once they hear it they follow its catalog, for as long as it runs: later dictionaries are not found, and `status` offers
to delete their files. Loads are stopped, and all is well once it is switched off. No fix has been tried. A node takes up an older catalog on purpose, so that `resume` can go on after a restore; a voter would have to tell that
its own voters still run. `GrownClusterTest` is expected to fail.
