# A former only voter unseated a running majority

**Found by** an independent tester (a model), reading the code. Cases: `restored-first-machine-takes-over`.

**How it showed.** One machine was restored from before the cluster grew. It led at once, and gave a confirmed code again.

**Cause.** A roster of one needed no answer from anybody.

**Fix.** An only voter listens for 1.2 s after its start, and asks whoever has called. Should nobody reach it, it still stops loads if its log is a copy.

**Test.** `StrangersTest.aFormerOnlyVoterFollowsTheLeaderThatCallsIt`.

**Cost.** An only voter restarts up to 1.2 s later, except under `cluster start`.
