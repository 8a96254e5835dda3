# Part that cannot write leaves the others waiting

**Found by:** an independent tester (a model).

**How it showed:** One of two parts can't make its --out, and exits at once. The other, which is waiting for it, is not told, and waits out its --timeout.

**Cause,** from reading the code: The command opens its FolderOutlet before LoadTask.run, outside PendingLoads.takingInput, which tells the other parts of a refusal.

**Fix:** None yet.

**Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/part-that-cannot-write-leaves-the-others-waiting.sh), and expects the fault.
