# An abandoned voter answered a pinned read from the wrong history

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two of three voters died, `resume` went on without their versions, and new nodes took all three seats. In a full stop, one dead machine booted first. Version 3 then gave a string another code than before.

**Cause.** A voter that found no majority of its roster answered from its own log, so that reads would outlast the loss of most disks. One that has restarted can't tell that loss from having been left behind.

**Fix.** Behind a shut gate it answers nothing until the operator has given up every voter whose log is missing. To except the case of empty nodes at those addresses would be wrong: the abandoned voter sees just that too.
`resume` still hears the nodes' evidence before any voter is given up, under a guard of its own (`knowsItsAddresses`).

At first the emptied nodes refused reads too, even once the survivor would have answered them. Five seeds in 400 found that.

**Test.** `log.LostHistoryTest.aSurvivorThatHasRestartedAnswersOnlyOnceAllOthersAreGivenUp`.

**Cost.** A survivor that has restarted serves no read before `give-up`. A voter that is given up while it runs on behind a cut still answers those who reach it, as any voter that is cut off does.
