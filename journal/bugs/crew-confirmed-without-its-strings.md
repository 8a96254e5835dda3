# A crew's load was confirmed without its strings

**Found by:** an independent tester (a model), reading the code.

**How it showed:** `commit(crew)` returned the version of another run with the same id, which lacked one of the crew's strings.

**Cause:** Only the writer's own strings were checked.

**Fix:** The crew is asked to deliver with the committed ticket, and a contribution then looks its strings up. So crews that follow the manual need no change.
Spark, which reads its rows again, says so with `checksItsOwnStrings`.

**Test:** `RuleTest.aCrewIsNotConfirmedWithoutItsStrings`. `CrewTest.twoWritersOfOneIdNeverMixTheirCrews` now expects the loser to fail. The crews of the
simulator and of the fault check go through it too, in reruns as well.

**Cost:** One more round of the crew when another run has won.
