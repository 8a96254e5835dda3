# A load was confirmed on a node that was about to give way

**Found by** an independent tester (a model), reading [a fix](empty-folder-shuts-out-the-real-one.md). Reproduced in the simulator.

**How it showed.** An empty node ran in a moved folder's place, and the folder came back. While the leader waited for the folder's answer, a first load into another dictionary with one replica was confirmed.
The empty node was then refused, with the only copy of those strings.

**Cause.** The leader asked the running node what it had, and nothing kept that true until the `Admit` was applied.

**Fix.** It asks again within a *displacement*, which lasts until the log has decided. No commit or move goes on answers that were gathered during one (`Displacements`). So what the node acknowledged is either seen, and it stays, or is asked again of the folder.

**Test.** `MovedShardsTest.norDoesALoadCommitOnItWhileItGivesWay`.

**Cost.** Two more questions, during which commits wait. The guard is in the leader's memory, since earlier releases' voters must apply `Admit` alike.

**A gap,** which the fix's author (a model) had suspected, was reproduced in the simulator. The thread with the `Admit` stalled until its node had lost the lead and won it again. A load was confirmed meanwhile, and its only copy was then refused.
Such an `Admit` now enters the log only in the term of its checks, and a node's offices share one `Displacements`, since one term can see several. Test: `MovedShardsTest.norWhileTheWordToGiveWayIsHeldUpInAFormerLeader`, which covers the change of term.
