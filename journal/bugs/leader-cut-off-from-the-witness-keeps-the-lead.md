# A leader that was cut off from the witness kept the lead

**Found by** an independent tester (a model). Case: `leader-cut-off-from-the-witness-keeps-the-lead`.

**How it showed.** Once a load had committed, all loads waited until that node was stopped.

**Cause.** The other voters then reported that the witness lacked a version, and any trouble of theirs barred the hand-over.

**Fix.** That trouble no longer counts, and its words name both causes. A leader whose writes fail says so in its pulse, and every voter then tries one of its own. So it hands over if only its own fail.

**Test.** `UnwitnessedVersionTest.aLeaderThatAloneCannotWriteACommittedVersionHandsOver`, and the two that follow it.

**Cost.** A write a second from each voter, while the leader can't.
