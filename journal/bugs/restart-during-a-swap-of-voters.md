# A voter said that history may be lost, just after two others swapped folders

**Found by** the simulator, at seed 8402376 of 40c2edec.

**How it showed.** Two of three voters swapped their disks. One set its log aside to be taken back in, and the third, which led, lost power.
Once that was back, it answered HALTED, "the voters [n1, n0] are without their logs", although one of those logs was whole and a moment late.

**Cause.** A voter counts as lost if another node answers at its address, or if some node says that it gave that log up. After a swap the node that gave up its log satisfies
both: it has one voter's address, and had the other's log. So one survey that the other swapped node missed showed two lost logs.

**Fix.** `Absences.showsLoss` waits for a silent node at a lost voter's address, or for `give-up`, unless every node of the cluster has answered.

**Test.** `AbsencesTest`. With this change alone, that seed of that commit passes. A scripted swap with twelve moments of power loss had not shown it, since it lacked the late answer.
