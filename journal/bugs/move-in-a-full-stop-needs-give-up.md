# A voter that moved in a full stop, with the longest log, needed `give-up`

**Found by** an independent tester (a model), reading the code. Case: `move-in-a-full-stop-needs-give-up`.

**How it showed.** The power failed as a load began, and the leader's folder was started at a new address. All three ran, and the catalog waited. Nothing was lost.

**Cause.** A log has no vote at another address, so it could not lead, and only a leader sent entries. Nor can the rest drop them: one that was restored from a snapshot may have confirmed them.

**Fix.** A voter at its gate copies the best log from where it answers, unless that would overrule a committed entry. It acknowledges nothing by that, and the moved log still has no vote.
The same wait was seen once after an upgrade from the first release, with a moved voter. That was not tried again.

**Test.** `UnfinishedMovesTest`, `MoveStorm`, and `rejoin.pml` with `FETCHES`, in which a voter may copy any better log that there has ever been.

**Cost.** A field in a survey's question and one in its answer. The wait remains if the moved voter runs an earlier release, or has the missing entries only in its snapshot.
