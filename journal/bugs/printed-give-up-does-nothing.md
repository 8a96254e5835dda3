# A restarted voter waited beside a leader

**Found by** an independent tester (a model), reading the code. Cases: `printed-give-up-does-nothing`, `dead-seed-shuts-out-restarted-voters`.

**How it showed.** A voter restarted while another voter, or a seed that had never voted, was dead. It waited for ever, and the `give-up` that `status` printed changed nothing.

**Cause.** The command stopped at the leader's answer. A roster shorter than the seeds always waited for all of them.

**Fix.** The command also tells each voter that is in trouble. The further seeds are not awaited while another voter of the roster leads.

**Test.** `WholeNodesTest.aGiveUpReachesAVoterThatWaitsBesideALeader`, `StrangersTest.aSeedThatNeverVotedKeepsNoVoterFromItsLeader`.

**Cost.** None.
