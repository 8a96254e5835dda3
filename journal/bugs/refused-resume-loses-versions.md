# Commands were refused after they had taken effect

**Found by** an independent tester (a model), reading the code. Cases: `refused-resume-loses-versions`, `refused-drain-drains`, `resume-refused-after-it-committed`, `failed-alter-takes-effect-later`, `two-drains-at-once`.

**How it showed.** A `resume` that exited with 1 had given the missing voters up, and their sound logs were then replaced. A refused `drain` had drained the only voter. An `alter` that timed out took effect later.

**Cause.** The checks came after the proposal, and only a load could end with an unknown outcome.

**Fix.** The voter with the best log checks the name and asks the running nodes before it offers to give voters up. `drain` checks first, one drain at a time. Whatever fails once a `resume`, `drain` or `alter` may have acted is `OUTCOME_UNKNOWN`, exit status 3, and says so. A returning voter's log is kept if it has more.

**Test.** `OldCatalogTest.aRefusedResumeGivesNoVoterUp`, `RestoredVotersTest.aResumeThatHasCommittedIsNotRefusedWhenAHigherCodeTurnsUp`, `OperatorsChangesTest`, `VoterDrainTest.aRefusedDrainOfTheOnlyVoterChangesNothing`.

**Cost.** Some failures exit with 3 instead of 1. Whether every shard has a holder can be checked only under a leader, so that refusal may be one of them.
