# A voter with an empty log kept a failed draft

**Found by** the simulator's seed 656: `Recovery: two calm minutes left [n5 with needless files among [... catalog/sealing.tmp ...`.

**Showed as** one needless file until the next restart. No data was lost, and no answer was wrong.

**Cause.** A node with an empty log was copying the sealed files of a leader's snapshot, and its disk was full. The failed write left `sealing.tmp`. The applier deletes such a draft, but it sleeps for as long as the log is empty, and this node was never sent a log.

**Fix.** If `ArchiveFiles.store` fails while the log is empty, it deletes the draft itself.

**Test.** Seed 656 of 592bb037, which passes with this change. There is no scripted test.

**Left.** If that deletion fails too, the draft stays until the node gets a log or restarts. The sealed files that such a node had already copied stay as well, and `Recovery` doesn't look for them.
