# A resume with no leader went by an old reading of the witness

**Found by** reading the code.

**How it showed.** In the simulator, a `resume` timed out on the witness. A later one, with too low a code, gave the voters up before it was refused.

**Cause.** The first one's reading was kept for its retry, without a limit.

**Fix.** One that has finished is used only within 10 s of its start.

**Test.** `HoldsAndStopsTest.norDoesOneThatFollowsATryWhichTimedOutLongAgo`.
