# A voter with no leader showed a version that the witness lacked

**Found by** the simulator, in one seed of 4,000.

**How it showed.** A version committed as the witness went away, and the leader paused. A follower, now with no leader, showed that version to a reader who had guessed its number. The leader woke, and called the one before it the latest.

**Fix.** Such a voter serves only what it has seen in the witness, which it reads every second. It goes by eras, so one that is behind still serves all that it has.
The price: if both witness and leader are away, reads of the last second's versions wait.

**Test.** `WitnessTest.aVoterWithNoLeaderShowsOnlyWhatItHas`.

## A second way

Seed 2431 at 8fbb0014 failed the same check, with that fix too. The leader's write to the witness landed, but failed. A follower found the entry and showed the version, and the leader then called the
one before it the latest. Now a leader that has tried to write a version never names an older one. The price: "latest" waits, as loads do, while the witness can be read but not written.
The test is `WitnessTest.theLatestIsNoOlderThanAVersionWhoseFailedWriteHasLanded`.
