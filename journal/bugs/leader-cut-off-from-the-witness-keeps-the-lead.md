# A leader that was cut off from the witness kept the lead

**Found by** an independent tester (a model). Case: `leader-cut-off-from-the-witness-keeps-the-lead`.

**How it showed.** Once a load had committed, all loads waited until that node was stopped.

**Cause.** The other voters then reported that the witness lacked a version, and any trouble of theirs barred the hand-over.

**Fix.** That trouble no longer counts, and its words name both causes.

**Test.** `UnwitnessedVersionTest.aLeaderThatAloneCannotWriteACommittedVersionHandsOver`.

**Cost.** None. A leader that can read the witness and not write to it still keeps the lead.
