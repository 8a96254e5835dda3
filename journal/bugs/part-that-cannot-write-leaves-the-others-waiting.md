# Part that cannot write leaves the others waiting

**Found by:** an independent tester (a model).

**How it showed:** One of two parts can't make its --out, and exits at once. The other, which is waiting for it, is not told, and waits out its --timeout.

**Cause,** from reading the code: The command opens its FolderOutlet before LoadTask.run, outside PendingLoads.takingInput, which tells the other parts of a refusal.

**Fix:** Such a part connects all the same, and refuses the load with its own message (`LoadTask.refuse`). It reads no input.
At first it did so always, and a tester (a model) found that the refusal then met the job's rerun. So it refuses only a load that another part has begun.

**Test:** `PartsTest.aPartThatCannotWriteTellsTheOthers` and `ifNoneWasWaitingItsRefusalDoesNotMeetTheRerun`.

**Cost:** It waits up to five seconds for one. A part that starts later can't be told from a rerun's, and waits.
