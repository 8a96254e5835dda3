# `resume --nothing-lost` gave up voters and exited with 1

**Found by** an independent reader (a model), and shown on real processes.

**How it showed.** With two of three voters down, and all replicas of some shards, the command gave up both voters for good, failed its check of shards, and exited with 1, which means that nothing has changed.

**Cause.** The client gave up the voters with one `Resumption`, and failed in another, which knew nothing of that.

**Fix.** One `Resumption` serves the whole call, and is in doubt from the first token that it sends.

**Test.** `UnknownOutcomesTest.aResumeOfAllThatFailsAfterItHasGivenUpVotersIsInDoubt`, with a planted bug.

**Cost.** None.
